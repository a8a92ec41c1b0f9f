# A wrong port passed a rollout, if the right one was high or for UDP
Area: Commands and control

- **Showed.** Three servers at 50051 all got a wrong port, and three with only a UDP port all exited with 0. Both times `apply` succeeded.
- **Found by** an independent check of rollouts, by a model.
- **Cause.** Every port from 32768 to 60999 was taken for the kernel's choice, which is another at each start. And only TCP listeners were ports.
- **Fix.** The kernel also reports the ports whose numbers the program gave to `bind`. A new run must have each of those TCP ports, and one of the UDP ports.
  Asking for all would fail a resolver, which binds random ones for its queries. For that reason too, a closed UDP port makes no program unhealthy.
- **Test.** `life::canaries::a_server_must_come_back_to_each_port_that_it_has_named`.
- **Cost.** Binding or closing a named UDP port takes an epoch, as a listener does. A program that the release before has started has its named ports noted only when one of its ports next changes.
