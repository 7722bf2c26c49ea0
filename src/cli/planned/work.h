#pragma once

// What `tenure drain`, `park` and `unpark` share.

#include <mutex>
#include <set>

#include "cli/ask_daemon.h"
#include "cli/command.h"

namespace tenure::cli {

// For a command that only root may run, on a host that has joined.
struct Site {
  static Expected<Site> open(const Config& config);

  // With those that have no definition.
  Expected<std::vector<LostLease>> guests_here();
  static std::string virsh_path();
  // With no `uri`, on this host's libvirtd. A guest is named by its UUID, as uuid_of gives it.
  Result<std::string> virsh(std::vector<std::string> words, const std::string& uri = "",
                            Duration patience = 60s) const;

  const Config& config;
  Status status;
  Client client;
};

std::string uuid_of(const LostLease& guest);
inline constexpr Duration kLookAtGuestsEvery = 500ms;
inline constexpr const char* kIsPaused = "it is paused: resume it or stop it";

// Prints a line for each step of each guest, as it happens. Any thread may call it.
class Progress {
 public:
  void expect(const LostLease& guest);
  bool has_ended(const LostLease& guest) const;
  // As in "db-0 is moving to hv-2". `event` is for JSON, as are the host and the reason.
  void step(const LostLease& guest, const char* event, std::string_view text,
            std::string_view host = {}, std::string_view reason = {});
  // These two are a guest's last.
  void done(const LostLease& guest, const char* event, std::string_view text,
            std::string_view host = {});
  void fail(const LostLease& guest, std::string_view reason);
  // Prints the totals, as in "3 guests moved", and returns the exit code.
  int sum_up(std::string_view participle) const;

 private:
  mutable std::recursive_mutex mutex_;
  std::set<std::string> expected_;
  std::set<std::string> ended_;
  std::set<std::string> failed_;
};

// Adds --dry-run, --timeout and --json.
void add_work_options(CLI::App& command, const std::string& what_times_out, int seconds);
Duration timeout_of(const CLI::App& command);

}  // namespace tenure::cli
