# Runs on each machine. Its input is the machine's name, the archive's length, the archive, and a line
# that says "go". When that input ends, the share is stopped. Its output is three lines: a mark, the part and its ledgers.
trap "" HUP PIPE
read -r name && read -r length && folder=$(mktemp -d) || exit 2
trap "cd / && rm -rf \"\$folder\"" EXIT
cd "$folder" && head -c "$length" | tar -xzm --no-same-owner && ./tessa --version >/dev/null || exit 2
echo copied >&2
read -r _ || exit 2
exec 3<&0
./tessa lab run --dir plan --machine="$name" --report part >/dev/null &
share=$!
(read -r _ <&3 || kill $share) >/dev/null 2>&1 &
watcher=$!
wait $share
status=$?
kill $watcher 2>/dev/null
[ $status = 0 ] && echo "the part follows" && cat part && echo && cat part.ledgers
