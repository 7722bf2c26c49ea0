// Takes the leases for a call that libvirtd is about to make: see preload/calls.h.
//
// Its input is the call's XML or file name, and a zero byte. It answers with a zero byte if the
// call may go ahead, and otherwise with the reason. Another zero byte then says that the call has
// returned. With "permits", its input is the socket on which it serves those: see permits.h.

#include <algorithm>
#include <regex>

#include "base/in_quotes.h"
#include "images/network_disks.h"
#include "libvirt/guard/caller.h"
#include "libvirt/guard/changes.h"
#include "libvirt/guard/departures.h"
#include "libvirt/guard/gains.h"
#include "libvirt/guard/helpers.h"
#include "libvirt/guard/permits.h"
#include "libvirt/guard/pools.h"
#include "libvirt/guard/reverts.h"
#include "libvirt/guard/saves.h"
#include "libvirt/guard/writes.h"
#include "libvirt/libvirtd.h"
#include "libvirt/outputs.h"
#include "libvirt/patience.h"
#include "libvirt/programs.h"
#include "libvirt/releases.h"
#include "libvirt/rewrites.h"

namespace tenure::libvirt {
namespace {

constexpr std::string_view kUsage =
    R"(Usage: tenure-libvirt-guard permits PID | pool start|adopt | arrive DISKS | listen URI | standing -
       tenure-libvirt-guard plug|copy|reuse|overlay|snapshot|backup|pull|leave|stay|change GUEST
       tenure-libvirt-guard save|managedsave|revert|revert-and-start|forget|undefine|suspended GUEST
Only libvirtd runs this.
)";

// In the pools that QEMU reaches by itself, a volume's path is not a file's.
std::string image_of_volume(const std::string& path) {
  std::smatch found;
  if (path.starts_with('/')) return path;
  if (std::regex_match(path, found, std::regex(R"(ip-.*?-iscsi-(.+)-lun-(\d+))")))
    return network_address("iscsi", found.str(1) + "/" + found.str(2));
  return is_address(path) ? address_in_url(path).value_or(path) : network_address("rbd", path);
}

Result<> hold_for_permit(pid_t libvirtd, const PermitRequest& request) {
  const auto& [kind, subject, text, call, guest] = request;
  if (kind == kOpen || kind == kChange)
    return with_reverts_patience(guest, [&] { return hold_for_write(request, libvirtd); });
  if (Result<> tested = check_release(libvirtd); !tested) return tested;
  if (kind == kMount) {
    // A pool's autostart is no client's call, so it is not refused by name.
    if (std::ranges::count(refused_by_name(), "remoteDispatchStoragePoolCreate") == 0) return {};
    return failure("mounts are not guarded in this build of libvirt: see tenure libvirt qualify");
  }
  if (kind == "volume") return hold_for_rewrite(working_on(), {image_of_volume(subject)});
  if (kind == "delete") return hold_for_deletion(image_of_volume(subject), text);
  if (kind == "pool") return hold_for_pool(subject, text);
  return failure("there is no permit of kind {}", in_quotes(kind));
}

// Unset for a kind of call that it does not know.
std::optional<Result<>> guard(std::string_view kind, const std::string& subject,
                              const std::string& text) {
  const auto run = [] { let_it_run(); };
  if (kind == "standing") {
    return note_standing(getppid())
        .map([](const std::string& note) { std::cout << note; })
        .map(run);
  }
  // Under any release of libvirt, guests keep their pools, and can be saved or moved away.
  if (kind == "pool" && subject == "adopt") return Result<>().map(run).map(adopt_pools);
  if (kind == "pool") return hold_for_pool(subject, text).map(run);
  if (kind == "save") return guard_save(subject, text);
  if (kind == "managedsave") return guard_save(subject, Libvirtd().managed_save(subject));
  if (kind == "undefine") return Libvirtd().remember_definition(subject).map(run);
  if (kind == "change") return guard_change(subject, text);
  if (kind == "suspended") return guard_suspend(subject);
  if (kind == "stay") {
    run();
    in_the_background(subject, "runs on an offer",
                      [&] { return take_back_after_failure(subject); });
    return Result<>();
  }
  if (kind == "leave") return check_may_leave(subject).map(run);
  if (Result<> tested = check_release(getppid()); !tested) return tested;
  if (Result<> known = check_known(text); !known) return known;
  if (kind == "plug") return guard_gain(subject, text, Gain::kDisk);
  if (kind == "copy") return guard_gain(subject, text, Gain::kNewCopy);
  if (kind == "reuse") return guard_gain(subject, text, Gain::kReusedCopy);
  if (kind == "overlay" || kind == "snapshot") {
    const Gain gain = kind == "overlay" ? Gain::kNewOverlays : Gain::kReusedOverlays;
    return check_runs_nowhere(subject).and_then([&] { return guard_gain(subject, text, gain); });
  }
  if (kind == "revert" || kind == "revert-and-start")
    return guard_revert(subject, text, kind != "revert");
  if (kind == "forget") return guard_deletion(subject, text);
  if (kind == "pull") return check_may_pull(subject, text).map(run);
  if (kind == "arrive") return check_copied(subject, text).map(run);
  if (kind == "listen") return check_socket_of(subject).map(run);
  if (kind == "backup") return check_new_socket(socket_of_backup(text)).map(run);
  return std::nullopt;
}

}  // namespace
}  // namespace tenure::libvirt

int main(int argc, char** argv) {
  using namespace tenure::libvirt;
  if (argc == 3 && std::string_view(argv[1]) == "permits") {
    const auto libvirtd = static_cast<pid_t>(std::strtol(argv[2], nullptr, 10));
    dup2(STDERR_FILENO, STDOUT_FILENO);  // It is that socket too, which no holder may keep.
    serve_permits(STDIN_FILENO, libvirtd, std::bind_front(hold_for_permit, libvirtd));
    return 0;
  }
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
