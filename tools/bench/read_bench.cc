// Times reads, one after another, through the disk that the daemon uses.

#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "platform/disks/open_disk.h"

namespace tenure {
namespace {

struct Usage {
  Time time = host_now();
  Duration cpu{};
  long faults = 0;

  Usage() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    faults = usage.ru_minflt;
    for (const timeval& part : {usage.ru_utime, usage.ru_stime}) {
      cpu += std::chrono::seconds(part.tv_sec) + Duration(part.tv_usec);
    }
  }
};

Result<> measure(EventLoop& loop, Disk& disk, uint32_t kib, int reads) {
  const std::string unconnected = disk.connection_error();
  loop.run_until([&] { return disk.connection_error() != unconnected; });
  const Usage before;
  for (int i = 0; i < reads; ++i) {
    std::optional<Result<Buffer>> answer;
    disk.read(8, kib * 2, [&](Result<Buffer> data) { answer = std::move(data); });
    loop.run_until([&] { return answer.has_value(); });
    if (!*answer) return failure("{}", answer->error());
  }
  const Usage after;
  fmt::print("per read of {} KiB: {} us, {} us of CPU, {:.2f} page faults\n", kib,
             (after.time - before.time).count() / reads, (after.cpu - before.cpu).count() / reads,
             static_cast<double>(after.faults - before.faults) / reads);
  return {};
}

}  // namespace
}  // namespace tenure

int main(int argc, char** argv) {
  std::string address;
  uint32_t kib = 1024;
  int reads = 2000;
  CLI::App app("Times reads from a disk.");
  app.add_option("address", address)->required();
  app.add_option("--kib", kib)->check(CLI::Range(1, 32768));
  app.add_option("--reads", reads)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  tenure::EventLoop loop("read_bench");
  const auto measured = tenure::open_disk(loop, address).and_then([&](auto disk) {
    return tenure::measure(loop, *disk, kib, reads);
  });
  if (!measured) loop.log(tenure::LogLevel::kError, measured.error());
  return measured ? 0 : 1;
}
