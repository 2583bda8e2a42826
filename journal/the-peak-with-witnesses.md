# The full peak on many machines, with witnesses

**The question.** 32 cores cannot carry 2,000,000 messages a second: [a program with no recovery needs 27](where-the-time-goes.md). So only many machines can say where the time goes at the full rate.
Once trouble no longer multiplies a sender's traffic, do the flows with no end on a harmed machine keep the promises? And is a machine's line bound by its datagrams or by its bytes?

**The machines.** 51 of 5 cores, the smallest set that has carried that rate, with an MTU of 9,000.
