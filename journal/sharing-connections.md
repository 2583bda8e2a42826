# Who gives way when a replica's connections are full

## The problem

Three ways for somebody who had proven nothing to lock a member out, all at 16f9847:

- The limit of 32 connections a member counted by the ISD-AS in the packet, which anybody can write.
  The 33rd caller in a bank's name evicted the quietest, and a bank's real connection is quiet for 25 s at a time.
- At 8,192 connections, or 512 handshakes, newcomers were refused, whoever held the places.
- On the TCP side, 1,024 connections that sent nothing stopped the accept loop, and 8,192 that sent
  one byte held every place for ever. `/health` said ok throughout.

They are one mistake: first come, first served, under a name that costs nothing.

## Options

| Option | Verdict |
| --- | --- |
| Judge the chain inside the TLS handshake, and refuse the rest | Not built. A member that slept through a rollover needs a connection to fetch the chain that would prove it |
| QUIC's retry tokens | Not built. They prove that a caller gets packets sent to its address. Replies go back along the caller's own path, so a false ISD-AS passes |
| A pool for the unproven, oldest out | Not built. One caller at 3,000 handshakes a second empties it in a third of a second, so distant members would never finish |
| The same, shared by the claimed ISD-AS, or by the whole path | Not built. A caller has any number of the first, and thousands of the second. With one place for each name, it ties with everybody |
| The same, shared along the path, hop by hop | Chosen |

The hop fields of a packet that arrives have been checked by each router on its way. So a caller can vary
only the part of its path that lies beyond itself. `gives_way` walks outwards from us, takes the branch with
the most places at each hop, and closes the oldest at the end. A crowd then competes only with those behind
the same links. The bytes of an IP address are the same kind of name, so TCP uses the same 20 lines.

A tie closes the oldest, and never the newcomer. Refusing the newcomer would be safer against livelock, but would let a crowd
on a member's own path keep it out for the whole deadline. The pool holds 1,024, which is what one core
can begin (0.3 ms each) in a round trip of 300 ms.

A caller that was proven and loses its trust keeps its place, with the deadline running. Moving it to the small pool
would have made every change of keys an eviction storm at the cores.

## What the test found

With the pools in place, opening 9,500 idle connections took the test 60 s. We had assumed that the runtime asks for the system's
listen backlog; it asks for 128, and each connection that found it full waited a second for its SYN to be
sent again. An honest host in that crowd would have waited too. With 4,096, and the same test, it takes 4 s.

## Not solved

Hosts prove nothing to a replica. A crowd that shares a host's IP address, and sends real requests on 8,192
connections, displaces that host's quiet connection. The host connects again at once, and an alarm names the address.
