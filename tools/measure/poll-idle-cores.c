/*
 * Keeps the cores of a virtual host from halting until it is killed, like the kernel's idle=poll. A halted virtual core waits for
 * the hypervisor's scheduler at every wake-up, which counts as stolen time (journal/full-size-runs.md).
 *
 * Usage, as root: cc -O2 -pthread poll-idle-cores.c -o poll-idle-cores && ./poll-idle-cores CGROUP
 * CGROUP is a new directory under the cpu controller, such as /sys/fs/cgroup/cpu/poll.
 */
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

/* Niced time has its own column in /proc/stat, which profile.md does not count as busy. */
enum { NICENESS = 19 };

static void write_number(const char *path, int value) {
    FILE *file = fopen(path, "w");
    if (file == NULL || fprintf(file, "%d\n", value) < 0 || fclose(file) != 0) {
        err(1, "cannot write %s", path);
    }
}

static void *poll_core(void *core) {
    cpu_set_t cores;
    CPU_ZERO(&cores);
    CPU_SET((long) core, &cores);
    if (sched_setaffinity(0, sizeof cores, &cores) != 0) {
        err(1, "cannot run on core %ld", (long) core);
    }
    for (;;) {
#ifdef __x86_64__
        __builtin_ia32_pause();
#endif
    }
}

int main(int argument_count, char **arguments) {
    if (argument_count != 2) {
        errx(2, "usage: poll-idle-cores CGROUP");
    }
    /* SCHED_IDLE alone yields only to threads of the same session, if the kernel has autogroups. */
    if ((mkdir(arguments[1], 0755) != 0 && errno != EEXIST) || chdir(arguments[1]) != 0) {
        err(1, "cannot create %s", arguments[1]);
    }
    write_number("cpu.idle", 1);
    write_number("cgroup.procs", getpid());
    if (setpriority(PRIO_PROCESS, 0, NICENESS) != 0) {
        err(1, "cannot set the niceness to %d", NICENESS);
    }
    for (long core = 0; core < sysconf(_SC_NPROCESSORS_ONLN); core++) {
        pthread_t thread;
        if ((errno = pthread_create(&thread, NULL, poll_core, (void *) core)) != 0) {
            err(1, "cannot start a thread for core %ld", core);
        }
    }
    pause();
}
