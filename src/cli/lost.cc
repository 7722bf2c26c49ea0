// `tenure lost`.

#include <CLI/CLI.hpp>
#include <map>

#include "base/in_quotes.h"
#include "base/printable.h"
#include "cli/ask_daemon.h"
#include "cli/command.h"
#include "cli/path_names.h"
#include "cli/status/status_json.h"
#include "config/option.h"
#include "images/leases.h"
#include "wire/guest_leases.h"

namespace tenure::cli {
namespace {

std::string describe(const LostLease& lease) {
  if (speaks_json()) return as_line(lost_as_json(lease));
  std::string text = fmt::format("{}: {} {} (ID {}), generation {}", printable(lease.name),
                                 lease.tries > 0 ? "lost, and last tried by" : "lost by",
                                 printable(lease.host_name), lease.host_id, lease.generation);
  if (const auto label = ImageLabel::in(lease.name, lease.label); label && lease.guest.name.empty())
    text += ", " + label->describe_lease(lease.name);
  if (!lease.guest.name.empty()) text += ", guest " + in_quotes(lease.guest.name);
  if (lease.defined == Defined::kNone && wire::is_guest_lease(lease.name))
    text += "; it has no definition, so start it by hand";
  if (!lease.guest.caveat.empty()) text += "; " + printable(lease.guest.caveat);
  if (lease.defined == Defined::kReady) text += fmt::format(", priority {}", lease.guest.priority);
  if (lease.state == GuestState::kParked) text += "; parked";
  if (lease.defined == Defined::kChanging) text += "; its definition was being changed";
  if (lease.tries > 0) text += fmt::format("; failed rescues: {}", lease.tries);
  if (!lease.last_failure.empty()) text += "; the last: " + printable(lease.last_failure);
  if (lease.hosts_lost > 1) text += fmt::format("; hosts lost with it: {}", lease.hosts_lost);
  return text + "\n";
}

std::string describe_end(const std::string& name) {
  return speaks_json() ? as_line({{"name", name}, {"lost", false}})
                       : printable(name) + ": no longer lost\n";
}

// Prints how each list differs from the last.
class Changes {
 public:
  bool print(const LostList& list) {
    std::string text;
    std::map<std::string, LostLease> old = std::exchange(shown_, {});
    for (const LostLease& lease : list.leases) {
      const auto before = old.extract(lease.name);
      if (!before || before.mapped() != lease) text += describe(lease);
      shown_[lease.name] = lease;
    }
    for (const auto& [name, lease] : old) text += describe_end(name);
    if (std::exchange(unlisted_, list.unlisted) < list.unlisted) {
      say(fmt::format("up to {} more are not listed, for lack of room on the disks or bad sectors",
                      list.unlisted));
    }
    return cli::print(text);
  }

 private:
  std::map<std::string, LostLease> shown_;
  uint64_t unlisted_ = 0;
};

int watch(Client& client, const std::vector<std::string>& names) {
  Changes changes;
  for (uint64_t seen = 0;;) {
    const Expected<Estates> estates = client.watch_estates(seen);
    if (!estates) return report(estates.error());
    const Expected<LostList> list = client.lost({.names = names});
    if (!list && list.error().code != ErrorCode::kUnavailable) return report(list.error());
    if (!list) {
      say_waiting(list.error());
      continue;
    }
    if (!changes.print(*list)) return kFailed;
    seen = estates->token;
  }
}

// An image is listed by its identity, whichever path its holder gave.
std::vector<std::string> with_their_images(std::vector<std::string> names, const Config& config) {
  for (const Storage& storage : storage_of_names(names, config))
    std::ranges::copy(identity_leases(storage), std::back_inserter(names));
  return names;
}

// It is refused only if none of them is lost.
Expected<> forget_any(Client& client, const std::vector<std::string>& leases) {
  Expected<> done = client.forget(leases.front());
  const auto has_failed = [](const Expected<>& result) {
    return !result && result.error().code != ErrorCode::kOutdated;
  };
  for (size_t i = 1; i < leases.size() && !has_failed(done); ++i) {
    if (Expected<> next = client.forget(leases[i]); next || has_failed(next)) done = next;
  }
  return done;
}

int forget(Client& client, const std::vector<std::string>& names, const Config& config) {
  int code = kOk;
  for (const std::string& name : names) {
    Expected<> done = forget_any(client, with_their_images({name}, config));
    if (!done) {
      done.error().lease = name;
      done.error().message = fmt::format("{}: {}", in_quotes(name), done.error().message);
    }
    code = std::max(
        code, done ? conclude(fmt::format("Forgot {}.", in_quotes(name))) : report(done.error()));
  }
  return code;
}

// People know a libvirt guest by its name, and not by its lease.
Expected<std::string> lease_of_guest(const Config& config, const std::string& name) {
  const Expected<GuestReport> report =
      ask_for_hosts(config.socket)
          .and_then(std::bind_front(ask_for_guest_report, std::cref(config)));
  if (!report) return tl::unexpected(report.error());
  const std::vector<const Guest*> found = select(*report, {.names = {name}});
  if (found.size() == 1) return found.front()->lease->name;
  if (found.empty())
    return tl::unexpected(Error{ErrorCode::kOutdated, "no guest of that name is lost, or runs"});
  return tl::unexpected(
      Error{ErrorCode::kRefused,
            fmt::format("{} guests have that name: give a UUID, as `tenure guests --json` shows",
                        found.size())});
}

int print_definition(Client& client, const Config& config, const std::string& name) {
  Expected<Definition> found = client.definition(name, 0);
  if (!found && found.error().code == ErrorCode::kOutdated) {
    found = lease_of_guest(config, name).and_then([&](const std::string& lease) {
      Expected<Definition> own = client.definition(lease, 0);
      if (!own && own.error().code == ErrorCode::kOutdated)
        own.error().message = "it is not lost: ask on its host, which `tenure guests` shows";
      return own;
    });
  }
  if (found) return print(found->body) ? kOk : kFailed;
  found.error().message = fmt::format("{}: {}", in_quotes(name), found.error().message);
  return report(found.error());
}

int lost(const Config& config, const CLI::App& command, const Invocation& invocation) {
  const std::vector<std::string> names = lease_names(command, invocation.after_dashes);
  const bool forgets = is_on(command, "--forget");
  if (forgets && names.empty()) throw CLI::ValidationError("--forget takes LEASE...");
  const bool reads = is_on(command, "--definition");
  if (reads && names.size() != 1) throw CLI::ValidationError("--definition takes one guest");
  Expected<Client> client = Client::connect(config.socket);
  if (!client) return report(client.error());
  if (reads) return print_definition(*client, config, names.front());
  if (forgets) return forget(*client, names, config);
  if (is_on(command, "--watch")) return watch(*client, names);
  const Expected<LostList> list = client->lost({.names = names});
  if (!list) return report(list.error());
  return Changes().print(*list) ? kOk : kFailed;
}

}  // namespace

void add_lost(CLI::App& app, Invocation& invocation) {
  CLI::App& command = *app.add_subcommand("lost", "List the leases that dead hosts held");
  allow_lease_names(command, "[LEASE...]");
  CLI::Option* watch =
      command.add_flag("--watch")->description("Print the list now, and then each change");
  CLI::Option* forget =
      command.add_flag("--forget")->description("Take those leases off the list")->excludes(watch);
  add_json_flag(command, "Print a JSON line for each lease");
  command.add_flag("--definition")
      ->description("Print the definition of one guest, which is lost or runs here")
      ->excludes(watch, forget, command.get_option("--json"));
  command.footer(
      "A lease stays listed until it is next granted or is forgotten. One that was released or\n"
      "offered is never listed, nor is a share.\n\n"
      "Examples:\n"
      "  tenure lost\n"
      "  tenure lost --watch --json | jq -r 'select(.lost) | .name'\n"
      "  tenure lost db --definition >db.xml\n"
      "  tenure lost --forget vm-1\n\n"
      "Exit status: 0 done, 69 if the disks cannot say, 76 if what is to be forgotten or printed "
      "is\nnot lost.");
  with_config(command, invocation,
              [&](const Config& config) { return lost(config, command, invocation); });
}

}  // namespace tenure::cli
