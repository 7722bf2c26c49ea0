#pragma once

#include <filesystem>
#include <string>

#include "lab/cluster/storage.h"

namespace tenure::lab {

// In the cluster's folder. It takes one JSON object a line, and answers each with one.
inline constexpr const char* kControlSocket = "lab.sock";

struct UpOptions {
  std::filesystem::path out;
  std::string cluster = "{}";  // Fields of a workload's first line.

  Storage storage = Storage::kStandIn;
  bool sync = false;
};

// `tenure-lab up`. Returns the exit code, or throws if it could not run.
int keep_cluster_up(const UpOptions& options);

}  // namespace tenure::lab
