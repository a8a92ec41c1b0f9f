/* System V shared memory, semaphores and message queues. */
#include "check.h"
#include <fcntl.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <time.h>

TEST(a_segment_lasts_until_its_last_detach) {
    struct shmid_ds status;
    int id = shmget(IPC_PRIVATE, 5000, 0600);
    char *memory = shmat(id, NULL, 0);
    CHECK_EQ(shmctl(id, IPC_RMID, NULL), 0);
    CHECK_EQ(outcome_of(IN_CHILD(memory[4999] = 7; shmctl(id, IPC_STAT, &status); _exit(status.shm_nattch))), 2);
    CHECK_EQ(shmctl(id, IPC_STAT, &status), 0);
    CHECK(memory[4999] == 7 && status.shm_segsz == 5000 && status.shm_nattch == 1 && status.shm_cpid == getpid());
    CHECK_ERRNO(shmdt(memory + 4096), EINVAL);
    CHECK_EQ(shmdt(memory), 0);
    CHECK_ERRNO(shmctl(id, IPC_STAT, &status), EINVAL);
}

TEST(a_segment_is_detached_though_its_first_page_is_gone) {
    struct shmid_ds status;
    int id = shmget(IPC_PRIVATE, 5000, 0600);
    char *memory = shmat(id, NULL, 0);
    CHECK(!shmctl(id, IPC_RMID, NULL) && !munmap(memory, 4096) && !shmdt(memory));
    CHECK_ERRNO(shmctl(id, IPC_STAT, &status), EINVAL);
}

TEST(a_key_names_one_segment) {
    key_t key = 0x55000000 + getpid();
    CHECK_ERRNO(shmget(key, 4096, 0600), ENOENT);
    int id = shmget(key, 4096, IPC_CREAT | 0600);
    CHECK_EQ(shmget(key, 0, 0), id);
    CHECK_ERRNO(shmget(key, 8192, 0), EINVAL);
    CHECK_ERRNO(shmget(key, 4096, IPC_CREAT | IPC_EXCL | 0600), EEXIST);
    char *read_only = shmat(id, NULL, SHM_RDONLY);
    CHECK_EQ(shmctl(id, IPC_RMID, NULL), 0);
    CHECK_ERRNO(shmget(key, 0, 0), ENOENT);
    CHECK_EQ(outcome_of(IN_CHILD(*(volatile char *)read_only = 1)), -SIGSEGV);
}

TEST(semaphore_operations_apply_together_or_wait) {
    int id = semget(IPC_PRIVATE, 2, 0600);
    CHECK_EQ(semctl(id, 0, SETVAL, 1), 0);
    CHECK_ERRNO(semop(id, (struct sembuf[]){{0, -1, 0}, {1, -1, IPC_NOWAIT}}, 2), EAGAIN);
    CHECK_ERRNO(semtimedop(id, &(struct sembuf){0, 0, 0}, 1, &(struct timespec){0, 1000000}), EAGAIN);
    CHECK_ERRNO(semop(id, &(struct sembuf){2, 1, 0}, 1), EFBIG);
    pid_t child = IN_CHILD(CHECK_EQ(semop(id, (struct sembuf[]){{0, -1, SEM_UNDO}, {1, -1, 0}}, 2), 0));
    CHECK_EQ(semop(id, &(struct sembuf){1, 1, 0}, 1), 0);
    CHECK_EQ(outcome_of(child), 0);
    CHECK(semctl(id, 0, GETVAL) == 1 && semctl(id, 1, GETVAL) == 0);
    CHECK_EQ(semctl(id, 0, IPC_RMID), 0);
}

TEST(removing_a_semaphore_wakes_its_waiters) {
    int id = semget(IPC_PRIVATE, 1, 0600);
    pid_t child = IN_CHILD(CHECK_ERRNO(semop(id, &(struct sembuf){0, -1, 0}, 1), EIDRM));
    while (semctl(id, 0, GETNCNT) != 1) usleep(1000);
    CHECK_EQ(semctl(id, 0, IPC_RMID), 0);
    CHECK_EQ(outcome_of(child), 0);
}

TEST(messages_are_chosen_by_type) {
    struct message {
        long type;
        char text[8];
    } got;
    int id = msgget(IPC_PRIVATE, 0600);
    pid_t child = IN_CHILD(CHECK_EQ(msgrcv(id, &got, 8, 9, 0), 5));
    CHECK_EQ(msgsnd(id, &(struct message){3, "three"}, 6, 0) + msgsnd(id, &(struct message){2, "two"}, 4, 0), 0);
    CHECK_EQ(msgsnd(id, &(struct message){9, "nine"}, 5, 0), 0);
    CHECK_EQ(outcome_of(child), 0);
    CHECK(msgrcv(id, &got, 8, -5, 0) == 4 && got.type == 2);
    CHECK_ERRNO(msgrcv(id, &got, 2, 0, 0), E2BIG);
    CHECK(msgrcv(id, &got, 2, 0, MSG_NOERROR) == 2 && got.type == 3);
    CHECK_ERRNO(msgrcv(id, &got, 8, 0, IPC_NOWAIT), ENOMSG);
    CHECK_EQ(msgctl(id, IPC_RMID, NULL), 0);
}

TEST(a_queues_capacity_can_be_changed) {
    struct { long kind; char text[100]; } message = {1};
    struct msqid_ds status;
    int id = msgget(IPC_PRIVATE, 0600);
    CHECK_EQ(msgctl(id, IPC_STAT, &status), 0);
    status.msg_qbytes = 150;
    CHECK_EQ(msgctl(id, IPC_SET, &status), 0);
    CHECK_EQ(msgsnd(id, &message, sizeof message.text, IPC_NOWAIT), 0);
    CHECK_ERRNO(msgsnd(id, &message, sizeof message.text, IPC_NOWAIT), EAGAIN);
    CHECK_EQ(msgctl(id, IPC_RMID, NULL), 0);
}

TEST(waiters_are_counted_for_each_semaphore) {
    int id = semget(IPC_PRIVATE, 2, 0600);
    pid_t waiter = IN_CHILD(CHECK_ERRNO(semop(id, &(struct sembuf){1, -1, 0}, 1), EIDRM));
    while (semctl(id, 1, GETNCNT) == 0) usleep(1000);
    CHECK_EQ(semctl(id, 0, GETNCNT), 0);
    CHECK_EQ(semctl(id, 0, IPC_RMID), 0);
    CHECK_EQ(outcome_of(waiter), 0);
}

TEST(a_waiter_for_zero_sees_it_though_an_earlier_waiter_ends_it) {
    for (int is_handed_on = 0; is_handed_on < 2; is_handed_on++) {
        int id = semget(IPC_PRIVATE, 1, 0600);
        struct sembuf lock[2] = {{0, 0, 0}, {0, 1, 0}};
        CHECK_EQ(semctl(id, 0, SETVAL, 1), 0);
        // The zero comes from this process, or from a third waiter.
        pid_t taker = IN_CHILD(if (is_handed_on) CHECK_EQ(semop(id, &(struct sembuf){0, -2, 0}, 1), 0));
        while (semctl(id, 0, GETNCNT) < is_handed_on) usleep(1000);
        pid_t locker = IN_CHILD(CHECK_EQ(semop(id, lock, 2), 0));
        while (semctl(id, 0, GETZCNT) < 1) usleep(1000);
        pid_t watcher = IN_CHILD(CHECK_EQ(semop(id, lock, 1), 0));
        while (semctl(id, 0, GETZCNT) < 2) usleep(1000);
        CHECK_EQ(semop(id, &(struct sembuf){0, is_handed_on ? 1 : -1, 0}, 1), 0);
        CHECK_EQ(outcome_of(taker) | outcome_of(locker), 0);
        int still_waiting = semctl(id, 0, GETZCNT);
        CHECK_EQ(semctl(id, 0, IPC_RMID), 0);
        CHECK_EQ(outcome_of(watcher) | still_waiting, 0);
    }
}

TEST(copying_a_message_leaves_it_in_its_queue) {
    struct {
        long kind;
        char text[4];
    } message = {7, "job"};
    int queue = msgget(IPC_PRIVATE, 0600);
    CHECK_EQ(msgsnd(queue, &message, 4, 0), 0);
    CHECK(msgrcv(queue, &message, 4, 0, MSG_COPY | IPC_NOWAIT) == 4 || errno == ENOSYS);
    CHECK_EQ(msgrcv(queue, &message, 4, 1, MSG_COPY | IPC_NOWAIT), -1);
    CHECK_EQ(msgrcv(queue, &message, 4, 0, IPC_NOWAIT), 4);
    CHECK_EQ(msgctl(queue, IPC_RMID, NULL), 0);
}

static int is_asleep_in_msgrcv(pid_t child) {
    char path[32], text[256] = "";
    sprintf(path, "/proc/%d/stat", child);
    int fd = open(path, O_RDONLY);
    CHECK(read(fd, text, sizeof text - 1) > 0 && close(fd) == 0);
    return strstr(text, ") S ") != NULL;
}

TEST(a_message_is_its_sleeping_receivers_as_soon_as_it_is_sent) {
    struct { long kind; char text[8]; } message = {1, "last"};
    for (int round = 0; round < 5; round++) {
        int queue = msgget(IPC_PRIVATE, 0600);
        pid_t child = IN_CHILD(CHECK_EQ(msgrcv(queue, &message, 8, 0, 0), 8));
        while (!is_asleep_in_msgrcv(child)) usleep(1000);
        CHECK_EQ(msgsnd(queue, &message, 8, 0), 0);
        if (round % 2) CHECK_ERRNO(msgrcv(queue, &message, 8, 0, IPC_NOWAIT), ENOMSG);
        CHECK_EQ(msgctl(queue, IPC_RMID, NULL), 0);
        CHECK_EQ(outcome_of(child), 0);
    }
}

TEST(a_semaphore_goes_to_its_sleepers_in_order_as_far_as_it_reaches) {
    int id = semget(IPC_PRIVATE, 1, 0600), needs[] = {3, 1, 1, 2};
    pid_t sleepers[4];
    for (int i = 0; i < 4; i++) {
        sleepers[i] = IN_CHILD(CHECK_EQ(semop(id, &(struct sembuf){0, -needs[i], 0}, 1), 0));
        while (semctl(id, 0, GETNCNT) <= i) usleep(1000);
    }
    CHECK_EQ(semop(id, &(struct sembuf){0, 2, 0}, 1), 0);
    CHECK(semctl(id, 0, GETVAL) == 0 && semctl(id, 0, GETNCNT) == 2);
    CHECK_EQ(semctl(id, 0, GETPID), sleepers[2]);
    CHECK_EQ(outcome_of(sleepers[1]) | outcome_of(sleepers[2]), 0);
    CHECK_EQ(semctl(id, 0, SETVAL, 6), 0);
    CHECK_EQ(semctl(id, 0, GETVAL), 1);
    CHECK_EQ(semctl(id, 0, IPC_RMID), 0);
    CHECK_EQ(outcome_of(sleepers[0]) | outcome_of(sleepers[3]), 0);
}

TEST(a_sleeper_for_several_semaphores_takes_them_once_all_are_there) {
    int id = semget(IPC_PRIVATE, 3, 0600);
    CHECK_EQ(semctl(id, 2, SETVAL, 2), 0);
    struct sembuf all[] = {{0, -1, SEM_UNDO}, {1, -1, 0}, {2, -1, 0}, {2, 0, 0}};
    pid_t child = IN_CHILD(CHECK_EQ(semop(id, all, 4), 0));
    while (semctl(id, 0, GETNCNT) != 1) usleep(1000);
    CHECK_EQ(semop(id, &(struct sembuf){0, 1, 0}, 1), 0);
    CHECK(semctl(id, 0, GETNCNT) == 0 && semctl(id, 1, GETNCNT) == 1);
    CHECK_EQ(semop(id, &(struct sembuf){1, 1, 0}, 1), 0);
    CHECK(semctl(id, 1, GETVAL) == 1 && semctl(id, 2, GETZCNT) == 1);
    CHECK_EQ(semop(id, &(struct sembuf){2, -1, 0}, 1), 0);
    CHECK_EQ(outcome_of(child), 0);
    CHECK(semctl(id, 0, GETVAL) == 1 && semctl(id, 1, GETVAL) == 0 && semctl(id, 2, GETVAL) == 0);
    CHECK_EQ(semctl(id, 0, IPC_RMID), 0);
}
