/* Drives the whole C interface. Usage: c_client SOCKET OTHER_HOSTS_SOCKET */
#define _POSIX_C_SOURCE 200809L /* NOLINT(bugprone-reserved-identifier) */

#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <tenure/tenure.h>

#define CHECK(condition) ((condition) ? (void)0 : fail(__LINE__, #condition))
#define GIVES(code, call) check_code(__LINE__, (code), (call))

static tenure_client* mine;
static tenure_client* other;
static tenure_error* error;
static tenure_canceller* on_alarm;

static void fail(int line, const char* what) {
  fprintf(stderr, "line %d: %s\n", line, what);
  exit(1);
}

static void check_code(int line, int wanted, int code) {
  if (code != wanted) fail(line, error != NULL ? error->message : tenure_code_name(code));
  if ((error != NULL ? error->code : TENURE_OK) != code) fail(line, "the error has another code");
  tenure_error_free(error);
  error = NULL;
}

static void leases(void) {
  const tenure_request three[] = {
      {.name = "c"}, {.name = "b"}, {.name = "a", .flags = TENURE_SHARED}};
  const char* const names[] = {"c", "b", "a"};
  uint64_t held = 0;
  uint64_t generations[3] = {9, 9, 9};
  tenure_error* errors[3];
  tenure_lease* states[3];

  GIVES(TENURE_OK, tenure_acquire(mine, &three[1], TENURE_NO_WAIT, NULL, &held, &error));
  CHECK(tenure_acquire_all(other, three, 3, 0, NULL, generations, &error) == TENURE_BUSY);
  CHECK(strcmp(error->lease, "b") == 0 && strcmp(error->holder->host_name, "alpha") == 0);
  CHECK(error->holder->generation == held && generations[0] == 0 && generations[2] == 0);
  tenure_error_free(error);

  CHECK(tenure_acquire_each(other, three, 3, TENURE_SECONDS(1), NULL, generations, errors) ==
        TENURE_TIMEOUT);
  CHECK(generations[0] > 0 && generations[1] == 0 && generations[2] > 0);
  CHECK(errors[0] == NULL && errors[1]->code == TENURE_TIMEOUT && errors[2] == NULL);
  tenure_error_free(errors[1]);

  GIVES(TENURE_OK, tenure_offer(mine, &names[1], 1, NULL, &error));
  GIVES(TENURE_OK, tenure_who_holds(other, names, 3, NULL, states, &error));
  CHECK(states[0]->holder->generation == generations[0] && !states[0]->offered);
  CHECK(states[1]->offered && strcmp(states[1]->name, "b") == 0);
  CHECK(states[2]->holder == NULL && states[2]->reader_count == 1 && states[2]->readers[0]->shared);
  for (int i = 0; i < 3; ++i) tenure_lease_free(states[i]);

  const tenure_request offered = {.name = "b", .presents = held};
  GIVES(TENURE_OK, tenure_acquire(other, &offered, TENURE_FOREVER, NULL, generations, &error));
  GIVES(TENURE_OUTDATED, tenure_acquire(mine, &offered, 0, NULL, &held, &error));
  GIVES(TENURE_OK, tenure_release(mine, &names[1], 1, 0, NULL, &error));
  GIVES(TENURE_OK, tenure_release(other, names, 3, TENURE_WRITES_ABORTED, NULL, &error));
  GIVES(TENURE_OK, tenure_acquire_all(mine, three, 3, 0, NULL, generations, &error));

  tenure_loss* loss = NULL;
  uint64_t left = 0;
  GIVES(TENURE_OK, tenure_time_left(mine, NULL, &left, &error));
  CHECK(left > 0 && left <= TENURE_SECONDS(34));
  GIVES(TENURE_TIMEOUT, tenure_await_loss(mine, 0, TENURE_NO_WAIT, NULL, &loss, &error));
  GIVES(TENURE_OK, tenure_await_loss(mine, TENURE_SECONDS(34), 0, NULL, &loss, &error));
  CHECK(loss->lease_count == 3 && strlen(loss->leases[2]) == 1 && loss->time_left_us > 0);
  tenure_loss_free(loss);
}

static void elections(void) {
  tenure_holder* leader = NULL;
  uint64_t term = 0;
  GIVES(TENURE_OK, tenure_campaign(mine, "boss", "a\0b", 3, TENURE_FOREVER, NULL, &term, &error));
  GIVES(TENURE_OK, tenure_leader(mine, "boss", NULL, &leader, &error));
  CHECK(leader->generation == term && leader->value_size == 3);
  CHECK(memcmp(leader->value, "a\0b", 4) == 0);
  tenure_holder_free(leader);

  GIVES(TENURE_REFUSED, tenure_publish(other, "boss", "forged", 6, NULL, &error));
  GIVES(TENURE_OK, tenure_publish(mine, "boss", "new", 3, NULL, &error));
  GIVES(TENURE_OK,
        tenure_watch(other, "boss", term, "a\0b", 3, TENURE_FOREVER, NULL, &leader, &error));
  CHECK(leader->generation == term && strcmp(leader->value, "new") == 0);
  tenure_holder_free(leader);

  GIVES(TENURE_OK, tenure_resign(mine, "boss", NULL, &error));
  GIVES(TENURE_OK,
        tenure_watch(other, "boss", term, "new", 3, TENURE_FOREVER, NULL, &leader, &error));
  CHECK(leader == NULL);
}

/* A call for a term that has ended leaves the next one alone. */
static void late_calls(void) {
  tenure_request boss = {.name = "chief", .image_disks = TENURE_DISK(1)};
  const char* const* name = &boss.name;
  uint64_t old = 0;
  uint64_t term = 0;
  uint64_t none = 0;
  GIVES(TENURE_OK, tenure_campaign_with(mine, &boss, TENURE_FOREVER, NULL, &old, &error));
  GIVES(TENURE_OK, tenure_offer_grants(mine, name, &old, 1, NULL, &error));
  boss.presents = old;
  GIVES(TENURE_OK, tenure_campaign_with(mine, &boss, TENURE_FOREVER, NULL, &term, &error));
  boss.presents = 0;
  GIVES(TENURE_REFUSED, tenure_release_grants(mine, name, &old, 1, 0, NULL, &error));
  GIVES(TENURE_REFUSED, tenure_release_grants(mine, name, NULL, 1, 0, NULL, &error));
  GIVES(TENURE_REFUSED, tenure_offer_grants(mine, name, &old, 1, NULL, &error));
  GIVES(TENURE_REFUSED, tenure_publish_grant(mine, *name, old, "old", 3, NULL, &error));
  GIVES(TENURE_OK, tenure_publish_grant(mine, *name, term, "new", 3, NULL, &error));
  GIVES(TENURE_OK, tenure_offer_grants(mine, name, &term, 1, NULL, &error));
  GIVES(TENURE_OK, tenure_release_grants(mine, name, &old, 1, TENURE_OFFERS_ONLY, NULL, &error));
  GIVES(TENURE_BUSY, tenure_campaign_with(other, &boss, TENURE_NO_WAIT, NULL, &none, &error));
  GIVES(TENURE_OK, tenure_release_grants(mine, name, &term, 1, 0, NULL, &error));
  GIVES(TENURE_OK, tenure_campaign_with(other, &boss, TENURE_SECONDS(30), NULL, &term, &error));
  GIVES(TENURE_OK, tenure_resign(other, *name, NULL, &error));
  boss.flags = TENURE_SHARED;
  GIVES(TENURE_REFUSED, tenure_campaign_with(mine, &boss, 0, NULL, &none, &error));
}

static void cancel_on_alarm(int signal) {
  (void)signal;
  tenure_cancel(on_alarm);
}

static int third_time(void* calls) { return ++*(int*)calls == 3; }

static void* wait_for_ever(void* canceller) {
  const tenure_request held = {.name = "b"};
  uint64_t generation = 0;
  CHECK(tenure_acquire(other, &held, TENURE_FOREVER, canceller, &generation, NULL) ==
        TENURE_CANCELLED);
  return NULL;
}

static void cancellations(void) {
  GIVES(TENURE_OK, tenure_canceller_new(NULL, NULL, &on_alarm, &error));
  struct sigaction action = {0};
  action.sa_handler = cancel_on_alarm;
  const struct itimerval soon = {.it_value = {.tv_usec = 200000}};
  CHECK(sigaction(SIGALRM, &action, NULL) == 0 && setitimer(ITIMER_REAL, &soon, NULL) == 0);
  pthread_t thread;
  CHECK(pthread_create(&thread, NULL, wait_for_ever, on_alarm) == 0);
  CHECK(pthread_cancel(thread) == 0); /* It must not unwind through the library. */
  wait_for_ever(on_alarm);
  CHECK(pthread_join(thread, NULL) == 0);
  wait_for_ever(on_alarm);

  /* A release goes ahead all the same. */
  const char* const name = "c";
  const tenure_request freed = {.name = name};
  uint64_t generation = 0;
  const int code = tenure_release(mine, &name, 1, 0, on_alarm, NULL);
  CHECK(code == TENURE_OK || code == TENURE_CANCELLED);
  GIVES(TENURE_OK, tenure_acquire(other, &freed, TENURE_SECONDS(30), NULL, &generation, &error));
  tenure_canceller_free(on_alarm);

  int calls = 0;
  tenure_canceller* asking = NULL;
  GIVES(TENURE_OK, tenure_canceller_new(third_time, &calls, &asking, &error));
  wait_for_ever(asking);
  CHECK(calls == 3);
  tenure_canceller_free(asking);
}

static void mistakes(void) {
  const tenure_request bad[] = {
      {.name = NULL},
      {.name = "\xff"},
      {.name = "x", .flags = UINT32_C(1) << 31},
      {.name = "x", .reserved = {0, 1}},
      {.name = "x", .flags = TENURE_NO_IMAGE, .image_disks = 1},
      {.name = "x", .image_disks = TENURE_DISK(31)},
      {.name = "x", .value_size = 1},
      {.name = "x", .value = "", .value_size = SIZE_MAX},
  };
  const tenure_request good = {.name = "x"};
  const char* const held = "b";
  uint64_t generation = 0;
  tenure_client* none = mine;
  for (size_t i = 0; i < sizeof bad / sizeof *bad; ++i) {
    GIVES(TENURE_REFUSED, tenure_acquire(mine, &bad[i], 0, NULL, &generation, &error));
    GIVES(TENURE_REFUSED, tenure_acquire_all(mine, &bad[i], 1, 0, NULL, &generation, &error));
    GIVES(TENURE_REFUSED, tenure_acquire_each(mine, &bad[i], 1, 0, NULL, &generation, &error));
  }
  GIVES(TENURE_REFUSED, tenure_acquire(NULL, &good, 0, NULL, &generation, &error));
  GIVES(TENURE_REFUSED, tenure_acquire(mine, NULL, 0, NULL, &generation, &error));
  GIVES(TENURE_REFUSED, tenure_acquire(mine, &good, 0, NULL, NULL, &error));
  GIVES(TENURE_REFUSED, tenure_acquire_all(mine, &good, SIZE_MAX, 0, NULL, &generation, &error));
  GIVES(TENURE_REFUSED, tenure_release(mine, &held, 1, UINT32_C(1) << 31, NULL, &error));
  GIVES(TENURE_REFUSED, tenure_release(mine, NULL, 1, 0, NULL, &error));
  GIVES(TENURE_DISCONNECTED, tenure_connect("/no/such/socket", &none, &error));
  CHECK(none == NULL && strcmp(tenure_code_name(-1), "unknown") == 0);
  GIVES(TENURE_OK, tenure_acquire(other, &good, 0, NULL, &generation, &error));
  GIVES(TENURE_OK, tenure_release(mine, &held, 1, 0, NULL, &error));
}

int main(int argc, char** argv) {
  CHECK(argc == 3 && sizeof(tenure_request) == 64);
  GIVES(TENURE_OK, tenure_connect(argv[1], &mine, &error));
  GIVES(TENURE_OK, tenure_connect(argv[2], &other, &error));
  leases();
  elections();
  late_calls();
  cancellations();
  mistakes();
  tenure_close(mine);
  tenure_close(other);
  puts(tenure_version());
  return 0;
}
