// `tenure libvirt qualify`: hands the installed build to the program that tries the guards on it.

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>

#include "cli/command.h"
#include "libvirt/libvirtd.h"
#include "libvirt/releases.h"

namespace tenure::cli {
namespace {

int refuse(const std::string& why) { return report({ErrorCode::kRefused, why}); }

int qualify(bool only_if_new) {
  using libvirt::Standing;
  const std::optional<libvirt::Build> build = libvirt::installed_build();
  const std::string verdict = build ? build->standing().verdict : "";
  if (only_if_new && (verdict != Standing::kUntried || !libvirt::Libvirtd().is_locking()))
    return kOk;
  if (!build) return refuse("libvirt is not installed");
  if (verdict == Standing::kTooOld)
    return refuse(fmt::format("libvirt {} is too old: Tenure needs 9.0 or later", build->release));
  if (geteuid() != 0) return refuse("only root can run a libvirtd of its own: use sudo");

  const std::filesystem::path programs = std::filesystem::canonical("/proc/self/exe").parent_path();
  const std::string trials = programs.parent_path() / "libexec/tenure/qualify/main.py";
  execl(trials.c_str(), trials.c_str(), programs.c_str(), build->library.c_str(),
        build->release.c_str(), build->record().c_str(), speaks_json() ? "json" : "text", nullptr);
  return refuse(fmt::format("cannot run {}: {}. Install tenure-libvirt and python3", trials,
                            std::strerror(errno)));
}

}  // namespace

void add_libvirt(CLI::App& app, Invocation& invocation) {
  CLI::App& group = *app.add_subcommand("libvirt", "Look after this host's libvirt");
  group.require_subcommand(1);
  CLI::App& command = *group.add_subcommand(
      "qualify", "Try the guards on the installed libvirt, so that it may start guests");
  const CLI::Option* const if_new =
      command.add_flag("--if-new")
          ->description("Do nothing if this build has a result, or the lock manager is off");
  add_json_flag(command, "Print one JSON object");
  command.footer(
      "It runs two libvirtds and a cluster of its own, in memory, and leaves this host's alone.\n"
      "libvirtd reads the result when it next starts.\n\n"
      "Example:\n  sudo tenure libvirt qualify && sudo systemctl restart libvirtd\n\n"
      "Exit status: 0 it is qualified, 1 it is not, 2 it could not be tried.");
  command.callback([&invocation, if_new] {
    refuse_dashes(invocation);
    invocation.exit_code = qualify(if_new->count() != 0 && if_new->as<bool>());
  });
}

}  // namespace tenure::cli
