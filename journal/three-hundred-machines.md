# Three hundred machines

- **The question.** On one machine, 300 daemons share 32 cores, one clock and no network, so a wait says nothing of the design. Do 300 real nodes with 2,400 services start, lose a rack of 40 and drain 20, with no wait over 3 s?
- **The smallest cluster for that.** The count is the question, so each server has only two cores, and the services are small and slow. Twelve more machines have the clients and their gateways.
