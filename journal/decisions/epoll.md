# epoll: what is saved, and what is worked out again
Area: Running a program

- **Problem.** A saved ready list would change twice for each request, and with none, every wait would ask every connection.
- **Choice.** Keep an unsaved set of candidates, and save only edges that are not yet reported.
- **Result.** A request takes 18 µs, or 20 µs beside 10,000 idle connections.

Every request passes through `epoll_wait`. Linux keeps a ready list, which changes twice for each
request. Saved as it stands, it would add records to every epoch; not kept at all, each wait would have to ask
every connection, and 10,000 idle ones would set the cost of a request.

**Options.** The first two were weighed and not built, so they have no numbers.

1. *Save the ready list.* Exact, but a record for each active connection in each epoch.
2. *Save nothing, and report everything that is ready after a restore.* Right for level-triggered interests, but
   edge-triggered ones would get an edge that never happened. Most programs shrug that off, yet a restore would be
   visible, and the tests that restore at every call could not tell it from a real bug.
3. **Chosen:** the list is an unsaved set of *candidates*. After a restore every level-triggered interest is a
   candidate once, and the first wait weeds them out. Only edges that are not yet reported are saved.

So a request dirties no epoll record in a level-triggered server (Redis, memcached, asyncio), and an empty one in an
edge-triggered server (nginx, Go).

**Fairness.** Linux rotates its list so that a small `maxevents` starves no one. An unsaved order would start from the
top at each restore. Candidates are therefore ordered by age, and a saved cursor moves only when a wait had to leave
some out, which a server with a roomy array never does.

**EPOLLEXCLUSIVE** wakes every epoll, as its manual allows. Waking one would need a saved rotation, and a way to pass
the wake-up on when that thread is killed before it runs.

**Measured** (development build, busy shared machine, best of 20 runs of 200): one `write`, one wait and one `read` on a
loopback connection, beside idle connections that are watched too.

| wait | idle connections | sandbox, µs | Linux, µs |
|---|---|---|---|
| `epoll_wait` | 0 | 18.4 | 4.3 |
| `epoll_wait` | 10,000 | 20.2 | not run |
| `poll` | 64 | 25.4 | 9.6 |
| `poll` | 1,000 | 239 | 82 |

`poll` and `select` must look at every descriptor, and a sleeping one saves every channel that it waits on. A server
that polls thousands of connections would gain from keeping that set between calls; we have not built that.
