#include <fmt/chrono.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/printable.h"
#include "cli/ask_daemon.h"
#include "cli/command.h"
#include "cli/followed_disks.h"
#include "cli/messages.h"
#include "cli/path_names.h"
#include "cli/read_only_disks.h"
#include "cli/status/status_facts.h"
#include "cli/status/status_json.h"
#include "cli/status/status_view.h"
#include "config/option.h"
#include "images/image_question.h"
#include "inspect/observer.h"

namespace tenure::cli {
namespace {

constexpr Duration kShortestInterval = 100ms;
// Past this, the leases are not read just to be counted.
constexpr uint32_t kMostLeasesToCount = 10'000;

struct Arguments {
  Config config;
  std::vector<std::string> leases;
  std::vector<std::string> hosts;
  std::vector<std::string> guests;
  bool from_disks = false;
  bool all = false;
  bool watch = false;
  std::string interval = "2";
};

struct Look {
  std::optional<Status> status;
  std::optional<Error> error;  // With a status, it says why that is not the daemon's.
};

// Asks the daemon, and if that fails or is not wanted, the disks.
class Source {
 public:
  explicit Source(const Arguments& arguments) : arguments_(arguments) {}

  Look look() {
    Look look;
    if (!arguments_.from_disks) {
      const bool only_counts = !arguments_.all && arguments_.hosts.empty() &&
                               arguments_.guests.empty() && !speaks_json();
      Expected<Status> status = ask_status(arguments_.config.socket, arguments_.leases,
                                           only_counts ? kMostLeasesToCount : 0);
      if (status) return {std::move(*status)};
      look.error = status.error();
      if (look.error->code != ErrorCode::kDisconnected || arguments_.config.disks.empty())
        return look;
    }
    if (const Result<> opened = open(); !opened)
      return {.error = look.error.value_or(Error{ErrorCode::kRefused, opened.error()})};
    look.status = read_disks();
    if (look.error && is_shut_out(*look.status)) look.status.reset();
    return look;
  }

  // The disks reconnect only while their loop runs.
  void rest(Duration time) {
    if (!disks_) return std::this_thread::sleep_for(time);
    disks_->loop().run_for(time);
  }

 private:
  Status read_disks() {
    const std::vector<std::string>& names = arguments_.leases;
    const std::vector<Storage> storage = storage_of_names(names, arguments_.config);
    ImageQuestion question;
    for (size_t i = 0; i < names.size(); ++i) question.add(names[i], names[i], storage[i]);
    Status status = disks_->loop().complete(observer_->look_until_sure(question.leases()));
    if (names.empty()) return status;
    return question.answer(std::move(status));
  }

  // A user who may use neither the socket nor the disks has learned nothing about the cluster.
  bool is_shut_out(const Status& status) const {
    const auto is_unread = [](const Status::Disk& disk) { return disk.state == "unreachable"; };
    return std::ranges::all_of(status.disks, is_unread) &&
           access(arguments_.config.socket.c_str(), W_OK) != 0 && errno == EACCES;
  }

  Result<> open() {
    if (observer_) return {};
    const Config& config = arguments_.config;
    return disks_.emplace().open(follow_disks(config.disks, config.name)).map([this] {
      observer_.emplace(disks_->loop().scheduler(), disks_->pointers());
    });
  }

  const Arguments& arguments_;
  std::optional<ReadOnlyDisks> disks_;
  std::optional<inspect::Observer> observer_;
};

std::string render(Status status, const Arguments& arguments, size_t most_rows) {
  const Health health = ask_health(arguments.config.socket, status);
  if (!arguments.hosts.empty()) narrow_to_hosts(status, arguments.hosts);
  if (!arguments.guests.empty()) narrow_to_guests(status, arguments.guests);
  if (speaks_json()) {
    const std::vector<Status::Lease> leases = std::exchange(status.leases, {});
    return with_long_list(status_as_json(status, health), "leases", leases, lease_as_json,
                          arguments.watch ? -1 : 2);
  }
  const bool all = arguments.all || !arguments.hosts.empty();
  const bool named = !arguments.leases.empty() || !arguments.guests.empty();
  return status_as_text(status, health,
                        {all ? SIZE_MAX : most_rows, named, !arguments.hosts.empty()});
}

int show_once(const Arguments& arguments) {
  Look look = Source(arguments).look();
  if (look.status && !print(render(std::move(*look.status), arguments, StatusStyle().most_rows)))
    return kFailed;
  return look.error ? report(*look.error) : kOk;
}

// Draws over the last frame, so that nothing flickers, and never scrolls.
std::string fit_to_screen(std::string_view text, const winsize& screen) {
  std::string frame = "\x1b[H\x1b[?7l";  // Go home, and cut long lines short.
  for (size_t row = 1; row < screen.ws_row && !text.empty(); ++row) {
    const size_t end = text.find('\n');
    const bool cut = row + 1 == screen.ws_row && end + 1 < text.size();
    frame.append("\x1b[2K").append(cut ? "..." : text.substr(0, end)).append("\n");
    text.remove_prefix(end + 1);
  }
  return frame + "\x1b[J\x1b[?7h";
}

std::string frame_of(Look look, const Arguments& arguments) {
  if (speaks_json()) {
    if (look.error) say(look.error->message);
    return look.status ? render(std::move(*look.status), arguments, 0) : "";
  }
  winsize screen{};
  const bool on_screen = ioctl(STDOUT_FILENO, TIOCGWINSZ, &screen) == 0 && screen.ws_row > 0;
  // The two tables share what the summary and the disks leave.
  const size_t rows = on_screen ? std::max(screen.ws_row / 2 - 10, 4) : StatusStyle().most_rows;
  std::string text = fmt::format("Time:      {:%F %T}\n", fmt::localtime(std::time(nullptr)));
  if (look.error) text += fmt::format("Daemon:    {}\n", printable(look.error->message));
  if (look.status) text += render(std::move(*look.status), arguments, rows);
  return on_screen ? fit_to_screen(text, screen) : text + "\n";
}

int watch(const Arguments& arguments) {
  const Duration interval = parse_seconds("--interval", arguments.interval);
  if (interval < kShortestInterval) throw CLI::ValidationError("--interval is at least 0.1");
  for (Source source(arguments);; source.rest(interval)) {
    Look look = source.look();
    if (look.error && look.error->code == ErrorCode::kRefused) return report(*look.error);
    if (!print(frame_of(std::move(look), arguments))) return kFailed;
  }
}

// In "--disk /dev/mapper/array-{a,b,c}", all but the first would be taken for leases.
void refuse_stray_disks(const CLI::App& command) {
  for (const std::string& word : command.remaining()) {
    if (word.starts_with('/') || word.find("://") != std::string::npos) {
      throw CLI::ValidationError(
          fmt::format("put --disk before {}, or --lease if it is a lease", word));
    }
  }
}

}  // namespace

void add_status(CLI::App& app, Invocation& invocation) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("status", "Show the disks, hosts and holders");
  add_config_option(command, arguments->config);
  add_socket_option(command, arguments->config, "The daemon's socket");
  allow_lease_names(command, "[LEASE...]");
  const CLI::Option* hosts =
      add_repeatable(command, "--host", "NAME|ID", "Only this host and its leases");
  const CLI::Option* guests =
      add_repeatable(command, "--guest", "NAME", "Only this guest's leases");
  command.add_flag("--all", arguments->all, "List every host and lease, however many");
  add_json_flag(command, "Print one JSON object, with every host and lease");
  CLI::Option* watching = command.add_flag("--watch", arguments->watch, "Look again and again");
  command.add_option("--interval", arguments->interval, "Seconds between looks")
      ->type_name("S")
      ->capture_default_str()
      ->needs(watching);
  command.add_flag("--from-disks", arguments->from_disks,
                   "Read the configured disks, with no daemon and no write");
  const CLI::Option* disks =
      add_repeatable(command, "--disk", "ADDRESS", "The same, for this disk");
  command.footer(
      "Examples:\n"
      "  tenure status --watch\n"
      "  tenure status vm-1 vm-2 --json\n"
      "  tenure status --host hv-12\n"
      "  tenure status vm-1 --disk=/dev/mapper/array-{a,b,c}\n\n"
      "Exit status: 0 whatever the cluster's health. If the daemon does not answer it is 69, and\n"
      "the configured disks are read instead.");
  command.callback([&, arguments, hosts, guests, disks] {
    arguments->leases = lease_names(command, invocation.after_dashes);
    arguments->hosts = hosts->results();
    arguments->guests = guests->results();
    if (*disks) {
      refuse_stray_disks(command);
      arguments->config.disks = disks->results();
    }
    arguments->from_disks = arguments->from_disks || *disks;
    invocation.exit_code = arguments->watch ? watch(*arguments) : show_once(*arguments);
  });
}

}  // namespace tenure::cli
