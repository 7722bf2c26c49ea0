#include "bench/loads.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <iostream>

namespace tenure::bench {
namespace {

double seconds_on(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}
double now() { return seconds_on(CLOCK_MONOTONIC); }

// What the clients share. Only the pages that they touch take memory.
struct Board {
  struct Client {
    double began;
    double ended;
    double cpu;
  };
  pthread_barrier_t barrier;
  bool stop;
  std::array<Client, 4096> clients;
  std::atomic<size_t> samples;
  std::array<float, 64 << 20> sample_ms;

  // Returns true to one client.
  bool meet() { return pthread_barrier_wait(&barrier) != 0; }
  void add_sample(double seconds) { sample_ms.at(samples++) = seconds * 1e3; }

  double longest(size_t count) const {
    const auto some = std::span(clients).first(count);
    return std::ranges::max(some, {}, &Client::ended).ended -
           std::ranges::min(some, {}, &Client::began).began;
  }
  nlohmann::json percentiles() {
    const auto all = std::span(sample_ms).first(samples);
    std::ranges::sort(all);
    return {{"p50_ms", all[all.size() / 2]}, {"p99_ms", all[all.size() * 99 / 100]}};
  }
};

Board& new_board(size_t clients) {
  void* memory = mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) fail("cannot map memory");
  Board& board = *static_cast<Board*>(memory);
  pthread_barrierattr_t shared;
  pthread_barrierattr_init(&shared);
  pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&board.barrier, &shared, clients);
  return board;
}

// If a client fails, this throws, and the others die with this process.
void run_clients(const Load& load, const std::function<void(size_t, Locks&)>& play) {
  for (size_t client = 0; client < load.clients; ++client) {
    const pid_t child = fork();
    if (child < 0) fail("cannot start client {}", client);
    if (child > 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    play(client, *load.connect(client));
    _exit(0);
  }
  for (int status = 0; wait(&status) > 0;) {
    if (status != 0) fail("a client failed");
  }
}

std::vector<LockNo> share_of(const Load& load, size_t client) {
  if (load.clients > load.locks) fail("there are more clients than locks");
  std::vector<LockNo> locks;
  for (LockNo lock = client; lock < load.locks; lock += load.clients) locks.push_back(lock);
  return locks;
}

void warm_up_or_check(Locks& locks, LockNos own) {
  locks.acquire(own);
  locks.audit();
  locks.release(own);
}

}  // namespace

nlohmann::json time_rounds(const Load& load) {
  Board& board = new_board(load.clients);
  run_clients(load, [&](size_t client, Locks& locks) {
    const std::vector<LockNo> own = share_of(load, client);
    warm_up_or_check(locks, own);
    for (const double end = now() + load.seconds; board.meet(), !board.stop;) {
      board.clients[client].began = now();
      locks.acquire(own);
      board.clients[client].ended = now();
      if (board.meet()) {
        board.add_sample(board.longest(load.clients));
        board.stop = now() > end;
      }
      locks.audit();
      locks.release(own);
    }
  });
  return board.percentiles();
}

nlohmann::json time_pairs(const Load& load) {
  Board& board = new_board(load.clients);
  run_clients(load, [&](size_t client, Locks& locks) {
    const std::array own{static_cast<LockNo>(client)};
    Board::Client& times = board.clients[client];
    warm_up_or_check(locks, own);
    board.meet();
    times.cpu = -seconds_on(CLOCK_PROCESS_CPUTIME_ID);
    for (times.began = times.ended = now(); times.ended < times.began + load.seconds;) {
      locks.acquire(own);
      board.add_sample(now() - times.ended);
      locks.release(own);
      times.ended = now();
    }
    times.cpu += seconds_on(CLOCK_PROCESS_CPUTIME_ID);
    board.meet();
    warm_up_or_check(locks, own);
  });
  const double seconds = board.longest(load.clients);
  double cpu = 0;
  for (size_t client = 0; client < load.clients; ++client) cpu += board.clients[client].cpu;
  nlohmann::json result = board.percentiles();
  result["per_s"] = board.samples / seconds;
  result["client_cores"] = cpu / seconds;
  return result;
}

void hold(const Load& load) {
  const std::unique_ptr<Locks> locks = load.connect(0);
  locks->acquire(share_of(load, 0));
  std::cout << "held\n" << std::flush;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  locks->release(share_of(load, 0));
}

void expect_refusal(const Load& load) {
  if (load.connect(0)->try_acquire(std::array{LockNo{0}})) fail("a held lock was granted again");
}

void take_over(const Load& load) {
  run_clients(load, [&](size_t client, Locks& locks) {
    locks.take_over(share_of(load, client));
    locks.audit();
  });
}

}  // namespace tenure::bench
