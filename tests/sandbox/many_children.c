/* Has more children at once than a sandbox has host processes. */
#include "check.h"
#include <sys/mman.h>

enum { CHILDREN = 1300 };

/* Each keeps a number, and gives it back twice. */
TEST(all_keep_their_memory) {
    int gate[2], answers[2];
    CHECK(!pipe(gate) && !pipe(answers));
    for (long child = 1; child <= CHILDREN; child++)
        IN_CHILD({
            static volatile long own;
            own = child;
            close(gate[1]);
            CHECK_EQ(write(answers[1], (long *)&own, sizeof own), sizeof own);
            CHECK_EQ(read(gate[0], &child, 1), 0);
            CHECK_EQ(write(answers[1], (long *)&own, sizeof own), sizeof own);
        });
    for (int round = 0; round < 2; round++, close(gate[1])) {
        long sum = 0, answer;
        for (int i = 0; i < CHILDREN; i++, sum += answer) CHECK_EQ(read(answers[0], &answer, sizeof answer), sizeof answer);
        CHECK_EQ(sum, CHILDREN * (CHILDREN + 1) / 2);
    }
}

/* Each needs more faults than fit in a turn, and must not begin every turn with none of them done. */
TEST(all_get_on_when_ready_at_once) {
    enum { READY = 48, PLACES = 200, APART = 2 << 20, PASSES = 2000 };
    volatile char *memory = mmap(NULL, (long)PLACES * APART, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    int gate[2];
    pid_t children[READY];
    CHECK(memory != MAP_FAILED && !pipe(gate));
    for (int child = 0; child < READY; child++)
        children[child] = IN_CHILD({
            char nothing;
            close(gate[1]);
            CHECK_EQ(read(gate[0], &nothing, 1), 0);
            for (long step = 0; step < PASSES * PLACES; step++) (void)memory[step % PLACES * APART];
        });
    close(gate[1]);
    for (int child = 0; child < READY; child++) CHECK_EQ(outcome_of(children[child]), 0);
}
