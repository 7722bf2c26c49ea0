// `tenure adopt`: takes the leases of libvirt's guests, and of mounts, that lack them.

#include <CLI/CLI.hpp>
#include <future>

#include "base/printable.h"
#include "cli/command.h"
#include "cli/follow_mounts.h"
#include "cli/json.h"
#include "config/option.h"
#include "libvirt/adoption.h"
#include "libvirt/mounts.h"
#include "libvirt/programs.h"

namespace tenure::cli {
namespace {

using libvirt::Protection;

std::string_view outcome_of(Protection::Kind kind) {
  switch (kind) {
    case Protection::Kind::kProtected:
      return "already protected";
    case Protection::Kind::kAdopted:
      return "adopted";
    case Protection::Kind::kGone:
      return "ended";
    case Protection::Kind::kChanging:
      return "starting";
    default:
      return "not adopted";
  }
}

std::string line_for(const std::string& name, const Protection& now, std::string_view kind) {
  if (speaks_json()) {
    const auto if_a = [&](std::string_view wanted) { return kind == wanted ? Json(name) : Json(); };
    return as_line({{"guest", if_a("guest")},
                    {"pool", if_a("pool")},
                    {"mount", if_a("mount")},
                    {"outcome", outcome_of(now.kind)},
                    {"reason", now.is_sound() ? Json() : Json(now.detail)},
                    {"remedy", now.is_sound() ? Json() : Json(now.remedy)}});
  }
  const std::string line = fmt::format("{}{}: {}", kind == "guest" ? "" : fmt::format("{} ", kind),
                                       printable(name), outcome_of(now.kind));
  if (now.is_sound()) return line + "\n";
  return fmt::format("{}: {}\n  {}.\n", line, printable(now.detail), printable(now.remedy));
}

// Each may wait for a lease, so all are tried at once.
int adopt_all(const std::string& socket) {
  const libvirt::Libvirtd libvirtd;
  const std::vector<libvirt::Libvirtd::Qemu> qemus = libvirtd.qemus();
  if (qemus.empty()) say("libvirt runs no guest on this host");
  std::vector<std::future<Expected<Protection>>> outcomes;
  outcomes.reserve(qemus.size());
  for (const auto& qemu : qemus)
    outcomes.push_back(
        std::async(std::launch::async, libvirt::adopt, libvirtd, qemu.guest, socket, nullptr));

  int exit_code = kOk;
  for (size_t i = 0; i < qemus.size(); ++i) {
    const Expected<Protection> now = outcomes[i].get();
    if (!now) return report(now.error());
    // The hook puts its definition on the disks, and the doctor says if there is no hook.
    if (now->kind == Protection::Kind::kAdopted)
      (void)output_of({libvirtd.hook(), qemus[i].guest, "adopted", "begin", "-"});
    if (!print(line_for(qemus[i].guest, *now, "guest")) || !now->is_sound()) exit_code = kFailed;
  }
  for (const libvirt::Pool& pool : libvirt::mounted_pools(libvirtd)) {
    const Protection now = libvirt::adopt_pool(pool, libvirtd.settings(), socket);
    if (!print(line_for(pool.name, now, "pool")) || !now.is_sound()) exit_code = kFailed;
  }
  for (const libvirt::SharedMount& mount : libvirt::shared_mounts(libvirtd.settings())) {
    const Protection now = libvirt::adopt_mount(mount, libvirtd, socket);
    if (!print(line_for(mount.device, now, "mount")) || !now.is_sound()) exit_code = kFailed;
  }
  if (!qemus.empty() && !libvirtd.settings().locking)
    say("libvirt's lock manager is off, so leases follow no migration or restart: see tenure "
        "doctor");
  return exit_code;
}

}  // namespace

void add_adopt(CLI::App& app, Invocation& invocation) {
  CLI::App& command =
      *app.add_subcommand("adopt", "Take the leases of guests and mounts that lack them");
  const CLI::Option* const follow =
      command.add_flag("--follow")
          ->description(
              "Keep running, and take only the leases of shared devices as they are mounted");
  add_json_flag(command);
  command.footer(
      "No guest is stopped. It prints a line for each, with the reason if it cannot be adopted.\n\n"
      "Example:\n  sudo tenure adopt\n\n"
      "Exit status: 0 every guest is protected, 1 some guest is not, 2 not permitted,\n"
      "69 unavailable.");
  with_socket(command, invocation, [&invocation, follow](const std::string& socket) {
    refuse_dashes(invocation);
    return follow->count() != 0 && follow->as<bool>() ? follow_mounts(socket) : adopt_all(socket);
  });
}

}  // namespace tenure::cli
