#include "lab/session.h"

#include <sys/resource.h>

#include <asio/signal_set.hpp>
#include <csignal>
#include <ostream>

#include "platform/processes.h"

namespace tenure::lab {
namespace {

struct Ending {
  std::optional<Duration> time_zero;
  std::string error;  // Empty if the session ran its course.
};

Ending run_cluster(const judge::Cluster& description, const Session& session) {
  Bench bench;
  bench.storage = session.storage;
  if (const char* folder = getenv("TENURE_LAB_FIRST_PROGRAMS")) bench.first_programs = folder;
  bench.keeps_state = getenv("TENURE_LAB_KEEP_STATE") != nullptr;
  asio::signal_set signals(bench.io, SIGINT, SIGTERM, SIGHUP);
  Cluster cluster(bench, description, session.options);
  const std::unique_ptr<Driver> driver = session.make_driver(bench, cluster);
  std::string error;
  bool finishing = false;
  const Done finish = [&] {
    if (std::exchange(finishing, true)) return;
    driver->end();
    cluster.shut_down([&] { bench.io.stop(); });
    run_at(bench.io, now() + 60s, [] { throw std::runtime_error("the cluster did not stop"); });
  };
  signals.async_wait([&](std::error_code, int) {
    if (!finishing && (!session.ends_at_ctrl_c || !bench.time_zero)) error = "interrupted";
    finish();
  });
  try {
    cluster.start([&] { driver->begin(finish); });
    bench.io.run();
  } catch (const std::exception& failure) {
    if (error.empty()) error = failure.what();
    cluster.shut_down([] {});
  }
  return {bench.time_zero, error};
}

void write_history(const Ending& ending, std::ostream& out) {
  const auto merged = merge_records(kRecordFolder, *ending.time_zero, out);
  if (!merged) throw std::runtime_error(merged.error());
  if (ending.error.empty()) out << to_json(judge::EndRecord{now() - *ending.time_zero}) << '\n';
}

}  // namespace

void prepare_process(uint32_t hosts) {
  constexpr rlim_t kFilesPerHost = 7;
  const rlim_t needed = kFilesPerHost * hosts + 100;
  if (const rlim_t limit = raise_file_limit(); limit < needed) {
    throw std::runtime_error(
        fmt::format("{} hosts need {} open files, and the limit is {}", hosts, needed, limit));
  }
  // Hosts run at a lower priority than the lab and the disks. As root, that is the ordinary one.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) - 10);
  // Unlike SIG_IGN, a handler is not passed on to children.
  std::signal(SIGPIPE, [](int) {});
}

void run_session(const judge::Cluster& description, Session session) {
  prepare_process(description.hosts);
  const OutFolder folder(session.out);
  folder.clear();
  folder.enter();
  const Ending ending = run_cluster(description, session);
  if (ending.time_zero) folder.write_history(std::bind_front(write_history, ending));
  if (!ending.error.empty()) throw std::runtime_error(ending.error);
}

}  // namespace tenure::lab
