# The campaign took a repeated SYN for an ACK
Area: Testing

- **Showed.** A round failed with "the ACK went back", before any fault, one time in two.
- **Found by** `make test`, once a service's first SYN to a host [could go through two gateways](calls-through-a-withdrawn-gateway.md).
- **Cause.** The check read the second SYN's field of zeros as an acknowledgement. Half of all first numbers lie before that.
- **Fix.** Only a segment with the ACK flag counts. The two records that had failed were judged again, and are clean.
- **Test.** `an_ack_may_not_go_back_but_a_repeated_syn_has_none`, in `lab`.
- **Cost.** None.
