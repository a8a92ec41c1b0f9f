# Packets between a replica and the gateways multiplied

- **Showed.** In one of 100,000 fresh seeds, so many were on their way that the simulator ended the run. No answer was wrong until then. It has not been seen on real daemons.
- **Found by** the simulator: seed 830014504 of the usual mix.
- **Cause.** Not known. It may be a loop, or only a burst. Of the last 20,000 messages, 19,631 were packets from one replica to one gateway.
- **Open.** `seeds::messages_between_a_gateway_and_a_replica_do_not_multiply` is expected to fail. No fix has been tried.
