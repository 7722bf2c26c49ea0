#include <fmt/ranges.h>
#include <grp.h>

#include "base/in_quotes.h"
#include "cli/doctor/doctor.h"
#include "platform/unix_socket.h"

namespace tenure::doctor {

namespace {

// systemd makes the default's folder as it starts the daemon.
void check_socket(const std::filesystem::path& socket, Check& check) {
  const auto folder_of = [](const std::filesystem::path& path) {
    return absolute(path).parent_path();
  };
  if (const Result<> fits = check_socket_path(socket); !fits)
    return check.fail(fits.error(), "Change socket in tenure.toml");
  std::error_code error;
  const std::filesystem::path folder = folder_of(socket);
  if (folder == folder_of(Config().socket) || is_directory(folder, error) ||
      error == std::errc::permission_denied) {
    return;
  }
  check.fail(fmt::format("there is no folder {} for the socket", in_quotes(folder.string())),
             "Make the folder, or change socket in tenure.toml");
}

}  // namespace

void check_settings(const Config& config, HostId host_ids, Findings& findings) {
  Check check(findings, "settings");
  const size_t before = findings.size();
  if (const Result<> fits = config.image_disks.check(config.disks.size());
      !fits && !config.disks.empty())
    check.fail(fits.error(), "Number the disks from 0, in the order of disks in tenure.toml");
  if (host_ids > 0 && config.host_id > host_ids) {
    check.fail(
        fmt::format("there is no host ID {}: the IDs are 1 to {}", *config.host_id, host_ids),
        "Change host_id in tenure.toml, or leave it out");
  }
  if (config.socket_group && getgrnam(config.socket_group->c_str()) == nullptr) {
    check.fail("there is no group " + in_quotes(*config.socket_group),
               "Add the group, or change socket_group in tenure.toml");
  }
  if (!config.listed_disks.empty() && config.listed_disks != config.disks) {
    check.warn("the disks have changed since their list was written, and this host follows them",
               fmt::format(R"(For new hosts, put in tenure.toml: disks = ["{}"])",
                           fmt::join(config.disks, R"(", ")")));
  }
  check_socket(config.socket, check);
  if (findings.size() == before) check.ok("the map, the host ID and the socket are sound");
}

}  // namespace tenure::doctor
