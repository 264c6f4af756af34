// An LD_PRELOAD library that limits a process to 48 threads, as a cgroup's pids.max does.
// RLIMIT_NPROC does not apply to root, and RLIMIT_AS also fails allocations.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <sys/stat.h>

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *),
                   void *argument) {
    struct stat tasks;
    if (stat("/proc/self/task", &tasks) == 0 && tasks.st_nlink - 2 >= 48) return EAGAIN;
    __typeof__(pthread_create) *create_thread = dlsym(RTLD_NEXT, "pthread_create");
    return create_thread(thread, attributes, run, argument);
}
