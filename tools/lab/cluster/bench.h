#pragma once

#include <fmt/core.h>

#include <asio/io_context.hpp>
#include <optional>
#include <stdexcept>

#include "lab/cluster/storage.h"
#include "lab/os/clock.h"
#include "lab/os/process.h"
#include "lab/progress.h"
#include "lab/records.h"

namespace tenure::lab {

// What all parts of a cluster share. Their paths are relative to the cluster's folder, which is
// the current one: the path of a Unix socket has room for only 107 bytes.
struct Bench {
  Storage storage = Storage::kStandIn;
  std::filesystem::path record_folder = kRecordFolder;
  // The folder of the release that formats the disks, and that each host runs until it is upgraded.
  // Empty for this build.
  std::filesystem::path first_programs;
  // Whether each daemon has a state folder, as on a real host. It costs two threads a host.
  bool keeps_state = false;
  asio::io_context io;
  Launcher launcher{io};
  RecordFile records{record_folder / "lab.jsonl"};
  std::optional<Duration> time_zero;

  void record_fault(const judge::Event& event, bool on, std::optional<judge::Outage> outage = {}) {
    judge::FaultRecord record{.t = now(), .line = event.line, .on = on};
    record.action = event.action;
    record.outage = std::move(outage);
    records.write(record);
  }

  template <typename... Args>
  void say(fmt::format_string<Args...> format, Args&&... args) const {
    lab::say(time_zero, format, std::forward<Args>(args)...);
  }
};

// For the error that ends a run: what happened to a process, and the end of its log.
std::runtime_error exit_error(const std::string& who, int code, const std::filesystem::path& log);

}  // namespace tenure::lab
