// Takes the leases for a call that libvirtd is about to make: see preload/calls.h.
//
// Its input is the call's XML or file name, and a zero byte. It answers with a zero byte if the
// call may go ahead, and otherwise with the reason. Another zero byte then says that the call has
// returned.

#include <regex>

#include "libvirt/arrays.h"
#include "libvirt/guard/caller.h"
#include "libvirt/guard/departures.h"
#include "libvirt/guard/gains.h"
#include "libvirt/guard/helpers.h"
#include "libvirt/guard/pools.h"
#include "libvirt/guard/saves.h"
#include "libvirt/images.h"
#include "libvirt/libvirtd.h"
#include "libvirt/outputs.h"
#include "libvirt/rewrites.h"

namespace tenure::libvirt {
namespace {

constexpr std::string_view kUsage =
    R"(Usage: tenure-libvirt-guard volume|delete PATH | pool CHANGE | arrive DISKS | leave GUEST
       tenure-libvirt-guard plug|copy|reuse|overlay|snapshot|save|managedsave|dump|undefine GUEST
       tenure-libvirt-guard undefine-nvram|backup|pull GUEST | reset-nvram PATH | listen URI
Only libvirtd runs this.
)";

// A local file is no other host's.
Result<> hold_for_firmware(const std::vector<GuestStatus::Disk>& files) {
  std::vector<std::string> paths;
  for (const GuestStatus::Disk& file : all_written({.firmware = files}, Libvirtd().settings())) {
    if (has_data(file.path)) paths.push_back(file.path);
  }
  return paths.empty() ? Result<>() : hold_for_rewrite(paths);
}

// In the pools that QEMU reaches by itself, a volume's path is not a file's.
std::string image_of_volume(const std::string& path) {
  std::smatch found;
  if (path.starts_with('/')) return path;
  if (std::regex_match(path, found, std::regex(R"(ip-.*?-iscsi-(.+)-lun-(\d+))")))
    return "iscsi://" + found.str(1) + "/" + found.str(2);
  if (std::regex_match(path, found, std::regex(R"((\w+)[^/]*://[^/]*/([^?]+).*)")))
    return found.str(1) + "://" + found.str(2);
  return "rbd://" + path;
}

// Unset for a kind of call that it does not know.
std::optional<Result<>> guard(std::string_view kind, const std::string& subject,
                              const std::string& text) {
  const auto run = [] { let_it_run(); };
  if (kind == "volume") return hold_for_rewrite({image_of_volume(subject)}).map(run);
  if (kind == "delete") return hold_for_deletion(image_of_volume(subject), text).map(run);
  if (kind == "pool" && subject == "adopt") return Result<>().map(run).map(adopt_pools);
  if (kind == "pool") return hold_for_pool(subject, text).map(run);
  if (kind == "plug") return guard_gain(subject, text, Gain::kDisk);
  if (kind == "copy") return guard_gain(subject, text, Gain::kNewCopy);
  if (kind == "reuse") return guard_gain(subject, text, Gain::kReusedCopy);
  if (kind == "overlay" || kind == "snapshot") {
    const Gain gain = kind == "overlay" ? Gain::kNewOverlays : Gain::kReusedOverlays;
    return check_runs_nowhere(subject)
        .and_then([&] { return hold_for_overwrite(memory_file_in(text)); })
        .and_then([&] { return guard_gain(subject, text, gain); });
  }
  if (kind == "save")
    return hold_for_overwrite(text).and_then([&] { return guard_save(subject, text); });
  if (kind == "managedsave") return guard_save(subject, Libvirtd().managed_save(subject));
  if (kind == "dump") return hold_for_overwrite(text).map(run);
  if (kind == "undefine") return Libvirtd().remember_definition(subject).map(run);
  if (kind == "undefine-nvram") {
    std::vector<GuestStatus::Disk> files = Libvirtd().definition(subject).firmware;
    if (files.empty()) files.push_back({.local = true, .path = Libvirtd().default_nvram(subject)});
    return hold_for_firmware(files)
        .and_then([&] { return Libvirtd().remember_definition(subject); })
        .map(run);
  }
  if (kind == "reset-nvram") return hold_for_firmware({{.local = true, .path = subject}}).map(run);
  if (kind == "pull") return check_may_pull(subject, text).map(run);
  if (kind == "arrive") return check_copied(subject, text).map(run);
  if (kind == "leave") return check_may_leave(subject).map(run);
  if (kind == "listen") return check_socket_of(subject).map(run);
  if (kind == "backup") return check_new_socket(socket_of_backup(text)).map(run);
  return std::nullopt;
}

}  // namespace
}  // namespace tenure::libvirt

int main(int argc, char** argv) {
  using namespace tenure::libvirt;
  const std::set<pid_t> before = process_group();
  std::string text;
  if (argc == 3) std::getline(std::cin, text, '\0');
  const auto done = argc == 3 ? guard(argv[1], argv[2], text) : std::nullopt;
  if (!done) {
    std::cerr << kUsage;
    return 2;
  }
  if (!*done) std::cout << done->error();
  if (*done && has_libvirtd_ended()) outlast_helpers(before);
  return *done ? 0 : 1;
}
