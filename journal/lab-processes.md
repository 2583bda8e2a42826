# Starting 2,700 processes, and leaving none behind

## The problem
A full lab has 904 routers, 1,260 replicas and 512 hosts. They must start quickly, be killed and
restarted from inside and outside, and all be gone after Ctrl-C, a failed start or a SIGKILL of
`lab run`. `lab up` returns while they run, and `lab fault … for_s` must be undone by somebody.

## Options
| Option | Why not |
| --- | --- |
| `lab run` is the parent, and `lab up` leaves orphans with pid files | Nobody reaps orphans in a container without an init, so a killed node stays as a zombie that looks alive. A stale pid file can name a stranger's process. Nobody is left to undo a fault |
| A cgroup or a PID namespace | Needs root or delegation; and in a namespace the ids in `pid_file` would mean nothing outside |
| **A keeper process as the parent of all nodes** | Chosen |

These were weighed on paper; only the keeper was built. Each node asks the kernel to kill it when
the keeper dies, and the keeper stops the lab when the pipe from its starter closes. It signals only
children that it has not reaped, so no signal goes astray. The kernel ties that death signal to the
*thread* that started the child, so nodes are started by eight threads that never end.

A node reads a spec of a few hundred bytes, not the whole layout. Measured at full size on 32 shared
cores: keys and folders take 1.3 s, and all 904 routers run with every link up 0.7 s later.

"Paths are ready" cannot be asked of any one node, since none knows the whole. The lab waits until
every replica has caught up and the sum of stored segments has stood still for 1.5 s plus eight times
the slowest link. Hosts start only then, because they do not ask again for better paths.

## What went wrong
**The keeper called `setsid`**, as daemons do. With Linux's autogroup scheduling a session is weighed
as one process, so beside a few compilers the whole lab got 8.5 of 32 cores, and beaconing took 149 s
in place of 15 to 29 s. Our first guess was that quick BFD had been set off by control traffic; it
counts only endpoints' packets. A system-wide profile showed the compilers at three quarters of the
machine with a thousand lab processes runnable. The keeper now takes a process group only.

**A plan counted ports from 2,000 without looking**, and its first rehearsal met another program
listening on all addresses. Plans now start at 10,000 and pass over what the planning machine uses.

**A wake-up costs far more than we assumed.** The design reckoned with 15 µs a datagram. With
thousands of processes taking turns on virtual cores, a router's wake-up measured 55 to 65 µs and a
replica's 125 to 135 µs on an idle network. Idle cost is therefore a count of wake-ups.

**Equal shares starve exactly the wrong processes.** At 50,000 messages a second the full lab used 18
cores and left the cut links within 276 ms. Then the link states spread, replicas went from 3 to 14
cores, the routers of the largest members did not run for over 1.5 s, and their neighbours declared
them dead: some 1,500 more link states followed, each checked by every replica and host, and 41% of
the messages were not delivered. On their own machines routers would not compete with other members'
replicas, so the lab now runs routers ahead of hosts, and hosts ahead of replicas, by niceness alone.
