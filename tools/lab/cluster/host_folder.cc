#include "lab/cluster/host_folder.h"

#include <fmt/core.h>

#include <fstream>

namespace tenure::lab {
namespace {

namespace fs = std::filesystem;

// A host that has never run has its name, and nothing else.
fs::path local_disk(judge::HostNumber host) {
  fs::path folder = host_folder(host) / "state";
  if (create_directories(folder)) std::ofstream(folder / "hostname") << "host-" << host << '\n';
  return folder;
}

}  // namespace

fs::path host_folder(judge::HostNumber host) { return fmt::format("host{}", host); }

std::string prepare_local_disk(judge::HostNumber host, judge::HostState state,
                               judge::HostNumber clone_of) {
  const fs::path folder = host_folder(host) / "state";
  if (state == judge::HostState::kEmpty) remove_all(folder);
  if (state == judge::HostState::kClone && clone_of != host) {
    remove_all(local_disk(host));
    copy(local_disk(clone_of), folder, fs::copy_options::recursive);
  }
  std::string name;
  std::getline(std::ifstream(local_disk(host) / "hostname"), name);
  return name;
}

}  // namespace tenure::lab
