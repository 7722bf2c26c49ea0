#include "cli/planned/work.h"

#include <CLI/CLI.hpp>

#include "base/printable.h"
#include "base/words.h"
#include "cli/json.h"
#include "libvirt/libvirtd.h"
#include "platform/programs.h"
#include "protocol/guests.h"

namespace tenure::cli {

Expected<Site> Site::open(const Config& config) {
  Expected<Status> status = ask_for_hosts(config.socket);
  if (!status) return tl::unexpected(status.error());
  if (!status->host_id || !status->problem.empty()) {
    return tl::unexpected(Error{ErrorCode::kUnavailable,
                                status->host_id ? status->problem : "this host has not joined"});
  }
  Expected<Client> client = Client::connect(config.socket);
  if (!client) return tl::unexpected(client.error());
  if (const auto allowed = client->open_rescues(); !allowed) return tl::unexpected(allowed.error());
  // A daemon of release 0.4.1 would list the lost leases in place of this host's guests.
  if (const auto known = ask_for_guests(config.socket, LostQuery::Scope::kGuestsHere, 30); !known)
    return tl::unexpected(known.error());
  return Site{config, std::move(*status), std::move(*client)};
}

// A client's calls outlast a restart of the daemon.
Expected<std::vector<LostLease>> Site::guests_here() {
  return client.lost({.scope = LostQuery::Scope::kGuestsHere}).map([](LostList&& list) {
    return std::move(list.leases);
  });
}

std::string Site::virsh_path() { return system_root() / "usr/bin/virsh"; }

// It would answer in the operator's language.
Result<std::string> Site::virsh(std::vector<std::string> words, const std::string& uri,
                                Duration patience) const {
  words.insert(words.begin(), {"/usr/bin/env", "LC_ALL=C", virsh_path(), "--quiet", "--connect",
                               uri.empty() ? config.ha.libvirt : uri});
  return output_of(std::move(words), patience);
}

std::string uuid_of(const LostLease& guest) { return guest.name.substr(kGuestLeasePrefix.size()); }

void Progress::expect(const LostLease& guest) {
  const std::scoped_lock lock(mutex_);
  expected_.insert(guest.name);
}

bool Progress::has_ended(const LostLease& guest) const {
  const std::scoped_lock lock(mutex_);
  return ended_.contains(guest.name);
}

void Progress::step(const LostLease& guest, const char* event, std::string_view text,
                    std::string_view host, std::string_view reason) {
  const std::scoped_lock lock(mutex_);
  expected_.insert(guest.name);
  const auto or_null = [](std::string_view word) { return word.empty() ? Json() : Json(word); };
  const std::string name = guest_name_of(guest);
  print(speaks_json() ? as_line({{"event", event},
                                 {"name", name},
                                 {"lease", guest.name},
                                 {"host_name", or_null(host)},
                                 {"reason", or_null(reason)}})
                      : printable(fmt::format("[{}/{}] {} {}{}{}", ended_.size(), expected_.size(),
                                              name, text, reason.empty() ? "" : ": ", reason)) +
                            "\n");
}

void Progress::done(const LostLease& guest, const char* event, std::string_view text,
                    std::string_view host) {
  const std::scoped_lock lock(mutex_);
  ended_.insert(guest.name);
  step(guest, event, text, host);
}

void Progress::fail(const LostLease& guest, std::string_view reason) {
  const std::scoped_lock lock(mutex_);
  ended_.insert(guest.name);
  failed_.insert(guest.name);
  step(guest, "failed", "needs attention", {}, reason);
}

int Progress::sum_up(std::string_view participle) const {
  const size_t done = ended_.size() - failed_.size();
  const std::string rest =
      failed_.empty() ? "" : fmt::format(", and {} could not be", failed_.size());
  const bool is_printed =
      print(speaks_json() ? as_line({{"event", "done"}, {"done", done}, {"failed", failed_.size()}})
                          : fmt::format("{} {}{}.\n", counted(done, "guest"), participle, rest));
  return is_printed && failed_.empty() ? kOk : kFailed;
}

void add_work_options(CLI::App& command, const std::string& what_times_out, int seconds) {
  command.add_flag("--dry-run")->description("Say what it would do, and change nothing");
  command.add_option("--timeout", what_times_out)->type_name("SECONDS")->default_val(seconds);
  add_json_flag(command);
}

Duration timeout_of(const CLI::App& command) {
  constexpr Duration kLongest =
      24h * 7;  // What poll() can count is a little more than thrice that.
  return std::min<Duration>(
      parse_seconds("--timeout", command.get_option("--timeout")->as<std::string>()), kLongest);
}

}  // namespace tenure::cli
