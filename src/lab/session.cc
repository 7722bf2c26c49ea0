#include "lab/session.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/resource.h>

#include <asio/signal_set.hpp>
#include <csignal>
#include <fstream>

#include "platform/processes.h"

namespace tenure::lab {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarker = "made-by-tenure-lab";

// Clears what an earlier run left, and nothing else. The result keeps other labs out.
FileDescriptor claim_folder(const fs::path& out) {
  create_directories(out);
  FileDescriptor lock(or_throw(open(out.c_str(), O_RDONLY | O_CLOEXEC), "open " + out.string()));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw std::runtime_error("another lab is using " + out.string());
  }
  const fs::path folder = out / kClusterFolder;
  if (exists(folder) && !exists(folder / kMarker)) {
    throw std::runtime_error(folder.string() + " is in the way, and is not the lab's to delete");
  }
  for (const char* old : {kClusterFolder, "history.jsonl", "report.json"}) remove_all(out / old);
  create_directories(folder / kRecordFolder);
  std::ofstream(folder / kMarker).flush();
  return lock;
}

void prepare_process(const judge::Cluster& description) {
  constexpr rlim_t kFilesPerHost = 7;
  const rlim_t needed = kFilesPerHost * description.hosts + 100;
  if (const rlim_t limit = raise_file_limit(); limit < needed) {
    throw std::runtime_error(fmt::format("{} hosts need {} open files, and the limit is {}",
                                         description.hosts, needed, limit));
  }
  // Hosts run at a lower priority than the lab and the disks. As root, that is the ordinary one.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) - 10);
  // Unlike SIG_IGN, a handler is not passed on to children.
  std::signal(SIGPIPE, [](int) {});
}

struct Ending {
  std::optional<Duration> time_zero;
  std::string error;  // Empty if the session ran its course.
};

Ending run_cluster(const judge::Cluster& description, const Session& session) {
  Bench bench;
  bench.storage = session.storage;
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

void write_history(const fs::path& file, const Ending& ending) {
  std::ofstream out(file);
  const auto merged = merge_records(kRecordFolder, *ending.time_zero, out);
  if (!merged) throw std::runtime_error(merged.error());
  if (ending.error.empty()) out << to_json(judge::EndRecord{now() - *ending.time_zero}) << '\n';
  if (!out.flush()) throw std::runtime_error("cannot write " + file.string());
  fs::remove_all(kRecordFolder);
}

}  // namespace

void run_session(const judge::Cluster& description, Session session) {
  prepare_process(description);
  const FileDescriptor lock = claim_folder(session.out);
  const fs::path history = absolute(session.out / "history.jsonl");
  current_path(session.out / kClusterFolder);
  const Ending ending = run_cluster(description, session);
  if (ending.time_zero) write_history(history, ending);
  if (!ending.error.empty()) throw std::runtime_error(ending.error);
}

}  // namespace tenure::lab
