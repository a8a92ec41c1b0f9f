/* Has more children at once than a sandbox has host processes. Each keeps a number, and gives it back twice. */
#include "check.h"

enum { CHILDREN = 1300 };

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
