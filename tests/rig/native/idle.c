// An idle timer on each processor, above every node's priority. Prints "FROM_US TO_US" for each
// time that one woke over 3 ms late, until standard input ends.
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

enum { kPeriodUs = 2000, kLateUs = 3000 };

static long DateUs(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void* Watch(void* processor) {
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET((intptr_t)processor, &only);
  sched_setaffinity(0, sizeof only, &only);
  sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){.sched_priority = 99});
  for (;;) {
    long due = DateUs() + kPeriodUs;
    usleep(kPeriodUs);
    long woke = DateUs();
    if (woke - due > kLateUs) printf("%ld %ld\n", due, woke);
  }
  return NULL;
}

int main(void) {
  setlinebuf(stdout);
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  for (intptr_t processor = 0; processor < CPU_SETSIZE; ++processor) {
    pthread_t thread;
    if (CPU_ISSET(processor, &allowed)) pthread_create(&thread, NULL, Watch, (void*)processor);
  }
  while (getchar() != EOF) continue;
}
