# One default place for a log, and no guessing

## The problem

In 0.4 a gateway with no `--state` chose among the logs of its host's folder by how well its `--listen`, `--bind` and `--deliver-to` fitted each one's last gateway, and by which were idle, busy or about to be left.
It also compared heads to see whether one log had replaced another. That took 567 lines in three files, and [LG-2](bugs/lg-2-successor-began-an-empty-log.md) alone mended it three times. Each fix added a guess.

Now that [every request names its log](naming-the-log.md), the wrong log gives a client 421 and no false outcome. Two harms remain, so the choice still matters. An empty log in place of the real one leaves stored messages unsent and open keys unsettled.
And the original of a log that was moved would send stored messages which the copy has since withdrawn.

## The rules

1. The log is in `--state`, or else in `data/payments/1`.
2. A host's folder begins only its first log unasked. Any other needs `--new-log`.
3. The default serves only while the folder knows of no other log.

The second covers a disk that is not mounted, a mistyped path and a deleted default. The third covers a `--state` that is left out, and the further logs that 0.4 numbered 2, 3 and so on: those are refused with their paths, and never passed over.

## The options, judged by argument

| Way | Why not |
| --- | --- |
| No notes at all: `--state` always needs `--new-log` at first | A `--state` that is left out would begin the default, or reopen the original of a moved log. And every installation script would learn to give `--new-log` |
| Take the default whenever it is there | The same original would be reopened. 0.4 refused that, so it would have been a step back |
| Refuse the default only if a noted log's head lists its id | It fails just when that log's disk is not mounted, and a copy that was only tried out would count too |
| Follow the folder's only note if `--state` is left out | That is a second default |

The first plan was to delete the notes with the rest. They had to stay, as a bare list of paths: nothing else on the host's disk says that a log ever existed. `audit --net` reads the same list.

## What it costs

- When a second gateway is added to a host's folder, the first needs `--state` from its next start. The refusal says so and lists the paths. One folder for each gateway, as the systemd unit has it, avoids that.
- Two gateways that are started from one folder with no `--state` are a gateway and its successor, whatever their other options. The second waits, and takes over if the first stops within two minutes.
- `--state` is taken at its word, also for a log that a copy has replaced.
- A disk that is mounted at `data/` itself takes the notes with it. Without it the start is a first one, as in 0.4. Its clients get 421.
