// `tenure events`.

#include <CLI/CLI.hpp>

#include "cli/ask_daemon.h"
#include "cli/command.h"
#include "cli/events/history.h"
#include "cli/followed_disks.h"
#include "cli/read_only_disks.h"
#include "config/option.h"
#include "inspect/event_logs.h"
#include "protocol/io/raw_disk.h"

namespace tenure::cli {
namespace {

struct EventArguments {
  Config config;
  std::string since = kDefaultSince;
  bool from_disks = false;
};

// Reads as a daemon would, with no daemon and no write. The disks may be given in any order.
class DiskSource {
 public:
  Expected<> open(const std::vector<std::string>& addresses) {
    if (const Result<> opened = disks_.open(addresses); !opened)
      return tl::unexpected(Error{ErrorCode::kRefused, opened.error()});
    return disks_.loop().complete(identify());
  }

  Expected<wire::EventBatch> ask(const wire::AskEvents& question) {
    return disks_.loop()
        .complete(inspect::read_event_logs(scheduler_, cluster_, step_.all(cluster_.disks),
                                           std::bind_front(&DiskSource::read, this),
                                           WallTime(Duration(question.since_us)), question.first))
        .map_error([](const std::string& why) { return Error{ErrorCode::kUnavailable, why}; });
  }

 private:
  struct Labelled {
    RawDisk disk;
    Label label;
    bool hangs = false;
  };

  Time deadline() { return scheduler_.now() + inspect::kPatienceWithEvents; }

  Task<Expected<>> identify() {
    std::vector<Task<>> looks;
    for (Disk* disk : disks_.pointers())
      looks.push_back(look_at({scheduler_, *disk, looks.size()}));
    co_await run_together(scheduler_, std::move(looks));
    if (found_.empty()) co_return tl::unexpected(Error{ErrorCode::kUnavailable, trouble_});
    const auto progress = [](const Labelled& found) {
      return std::pair(found.label.cluster.floor, found.label.cluster.revision);
    };
    cluster_ = std::ranges::max_element(found_, {}, progress)->label.cluster;
    for (const Labelled& found : found_) {
      if (found.label.cluster.origin != cluster_.origin)
        co_return tl::unexpected(Error{ErrorCode::kRefused, "those are several clusters' disks"});
      if (found.label.step.follows(step_)) step_ = found.label.step;
    }
    co_return {};
  }

  Task<> look_at(RawDisk disk) {
    Result<Label> label = disk.fault("does not answer");
    if (const Result<> connected = co_await disk.connect(); !connected) {
      label = tl::unexpected(connected.error());
    } else if (const auto read =
                   co_await with_deadline(scheduler_, deadline(), disk.read_label())) {
      label = *read;
    }
    if (label && label->kind != Label::Kind::kTenure)
      label = disk.fault("{}", label->is_old() ? kNeedsUpgrade : "is not a Tenure disk");
    if (label) {
      found_.push_back({disk, *label});
    } else {
      trouble_ = label.error();
    }
  }

  Task<Buffer> read(size_t place, Range range) {
    for (Labelled& found : found_) {
      if (found.label.cluster.layout != cluster_.layout || found.label.place != place ||
          found.hangs)
        continue;
      const auto data = co_await with_deadline(scheduler_, deadline(), found.disk.read(range));
      found.hangs |= !data;
      if (data && *data) co_return data->value();
    }
    co_return nullptr;
  }

  ReadOnlyDisks disks_;
  Scheduler& scheduler_ = disks_.loop().scheduler();
  std::vector<Labelled> found_;
  std::string trouble_;  // With one of the others.
  Cluster cluster_;
  Step step_;
};

Expected<EventHistory> find_events(const EventArguments& arguments, const EventQuery& query) {
  const Config& config = arguments.config;
  if (!arguments.from_disks) {
    auto history = collect_events(query, std::bind_front(ask_for_events, config.socket));
    if (history || history.error().code == ErrorCode::kRefused || config.disks.empty())
      return history;
    say(fmt::format("reading the disks instead: {}", history.error().message));
  }
  DiskSource source;
  return source.open(follow_disks(config.disks, config.name)).and_then([&] {
    return collect_events(query, std::bind_front(&DiskSource::ask, &source));
  });
}

int show_events(const Expected<EventHistory>& history) {
  if (!history) return report(history.error());
  if (!print(speaks_json() ? as_page(history_as_json(*history)) : history_as_text(*history)))
    return kFailed;
  for (const std::string& warning : history->warnings()) say(warning);
  return history->has_a_majority() ? kOk : kUnavailable;
}

}  // namespace

void add_events(CLI::App& app, Invocation& invocation) {
  const auto arguments = std::make_shared<EventArguments>();
  CLI::App& command = *app.add_subcommand("events", "Show what has happened to hosts and guests");
  add_config_option(command, arguments->config);
  add_socket_option(command, arguments->config, "The daemon's socket");
  command.add_option("--since", arguments->since, "An age such as 30m or 7d, a time, or all")
      ->type_name("WHEN")
      ->capture_default_str();
  const CLI::Option* hosts = add_repeatable(command, "--host", "NAME", "Only this host's events");
  const CLI::Option* kinds = add_repeatable(command, "--kind", "KIND", "Only events of this kind");
  add_json_flag(command, "Print one JSON object");
  command.add_flag("--from-disks", arguments->from_disks,
                   "Read the configured disks, with no daemon and no write");
  const CLI::Option* disks =
      add_repeatable(command, "--disk", "ADDRESS", "The same, for this disk");
  command.footer(
      "Examples:\n"
      "  tenure events --since 1h\n"
      "  tenure events --since '2027-01-08 03:00' --host hv-12\n"
      "  tenure events --kind verdict --kind reset --json\n"
      "  tenure events --disk=/dev/mapper/array-{a,b,c}\n\n"
      "Exit status: 0 done, 2 for bad usage, 69 unless a majority of the disks could be read.");
  command.callback([&invocation, arguments, hosts, kinds, disks] {
    refuse_dashes(invocation);
    const Result<WallTime> since = parse_since(arguments->since);
    if (!since) throw CLI::ValidationError("--since " + since.error());
    if (*disks) arguments->config.disks = disks->results();
    arguments->from_disks = arguments->from_disks || *disks;
    const EventQuery query{*since, checked(hosts->results(), check_host_name),
                           checked(kinds->results(), check_event_kind)};
    invocation.exit_code = show_events(find_events(*arguments, query));
  });
}

}  // namespace tenure::cli
