// `tenure guests`.

#include <CLI/CLI.hpp>

#include "base/in_quotes.h"
#include "cli/ask_daemon.h"
#include "cli/command.h"
#include "cli/guests/guest_view.h"
#include "config/option.h"

namespace tenure::cli {
namespace {

std::string as_text(const GuestReport& report, const std::vector<const Guest*>& guests) {
  std::string text;
  if (!guests.empty()) {
    for (const std::string& line : guest_table(guests)) text.append(line).push_back('\n');
    text += '\n';
  }
  return text += fmt::format("The fleet has {}.\n", sum_up_guests(report));
}

// A dead host's ID may have a new holder, and then only its guests still name it.
Expected<> check_hosts(const GuestFilter& filter, const Status& status, const GuestReport& report) {
  for (const std::string& word : filter.hosts) {
    const auto is_it = [&](const Status::Host& host) {
      return host.name == word || std::to_string(host.id) == word;
    };
    if (std::ranges::none_of(status.hosts, is_it) && select(report, {.hosts = {word}}).empty())
      return tl::unexpected(Error{ErrorCode::kRefused, "no host is called " + in_quotes(word)});
  }
  return {};
}

int show(const Config& config, const GuestFilter& filter) {
  const Expected<Status> status = ask_for_hosts(config.socket);
  const Expected<GuestReport> found =
      status.and_then([&](const Status& hosts) { return ask_for_guest_report(config, hosts); });
  if (!found) return report(found.error());
  if (const Expected<> known = check_hosts(filter, *status, *found); !known)
    return report(known.error());
  const std::vector<const Guest*> guests = select(*found, filter);
  if (!print(speaks_json() ? guests_as_json(*found, guests) : as_text(*found, guests)))
    return kFailed;
  int code = kOk;
  for (const std::string& name : filter.names) {
    if (!select(*found, {.names = {name}}).empty()) continue;
    say(fmt::format("no guest called {} runs, or was lost with its host", in_quotes(name)));
    code = kFailed;
  }
  return code;
}

}  // namespace

void add_guests(CLI::App& app, Invocation& invocation) {
  CLI::App& command = *app.add_subcommand(
      "guests", "List the guests, and say which are down or would not come back");
  allow_lease_names(command, "[GUEST...]");
  const CLI::Option* hosts =
      add_repeatable(command, "--host", "NAME|ID", "Only the guests that are or last were there");
  command.add_flag("--problems")->description("Only those that are down, silent or at risk");
  add_json_flag(command, "Print one JSON object");
  command.footer(
      "A guest is a libvirt guest, or a lease with a definition. It goes by its name, its UUID or\n"
      "its lease. One that was stopped on purpose is not listed.\n\n"
      "Examples:\n"
      "  tenure guests --problems\n"
      "  tenure guests db-0 web-3\n"
      "  tenure guests --host hv-17 --json\n\n"
      "Exit status: 0 whatever the guests' states, 1 if one that is named is not listed, 2 if a\n"
      "host is unknown, 69 if the disks cannot say.");
  with_config(command, invocation, [&, hosts](const Config& config) {
    return show(config, {lease_names(command, invocation.after_dashes),
                         checked(hosts->results(), check_host_name), is_on(command, "--problems")});
  });
}

}  // namespace tenure::cli
