#include "protocol/admin/format.h"

#include <CLI/CLI.hpp>

#include "cli/cluster_options.h"
#include "config/option.h"
#include "platform/disks/disk_list.h"
#include "platform/disks/head_starts.h"
#include "protocol/io/queue_bound.h"
#include "protocol/io/raw_disk.h"

namespace tenure::cli {
namespace {

// An entry keeps 56 bits of the generation clock.
constexpr Generation kHighestFloor = Generation{1} << 55;

struct Arguments {
  std::vector<std::string> disks;
  HostId hosts = 100;
  TimerOptions timers;
  std::optional<std::string> timers_limit;
  std::optional<uint32_t> queue_bound;
  std::optional<uint32_t> will_sectors;
  HostId ids = kMaxHostIds;
  Grouping grouping;
  size_t sector_bytes = kSectorBytes;
  Generation floor = 0;
  bool allows_no_wwid = false;
  bool size_only = false;
};

int print_size(const FormatOptions& options, size_t slot_bytes) {
  return print(fmt::format("{}\n", sectors_needed(options) * slot_bytes)) ? kOk : kFailed;
}

int print_size_for(EventLoop& loop, const std::vector<Disk*>& disks, const FormatOptions& options) {
  size_t slot_bytes = 0;
  for (size_t place = 0; place < disks.size(); ++place) {
    RawDisk disk(loop.scheduler(), *disks[place], place);
    if (const Result<> connected = loop.complete(disk.connect()); !connected) {
      say(connected.error());
      return kFailed;
    }
    slot_bytes = std::max(slot_bytes, disks[place]->slot_bytes());
  }
  return print_size(options, slot_bytes);
}

void warn_of_missing_wwids(const std::vector<Disk*>& disks) {
  const auto nameless = std::ranges::find(disks, "", &Disk::wwid);
  if (nameless == disks.end()) return;
  say(fmt::format("disk {} ({}) {}", nameless - disks.begin(), (*nameless)->address(), kHasNoWwid));
}

// `asked` is a profile, or the seconds to ride out.
Result<Duration> fence_limit(const Timers& timers, const std::optional<std::string>& asked) {
  if (!asked) return timers.longest_fence();
  const Result<Duration> outage =
      asked->find_first_of("0123456789") == 0
          ? parse_seconds("--timers-limit", *asked)
          : Timers::profile(*asked).map([](const Timers& named) { return named.ride_out(); });
  Result<Duration> limit =
      outage.and_then([&](Duration longest) { return timers.longest_fence_for(longest); });
  if (limit && *limit < timers.longest_fence())
    return failure("--timers-limit is shorter than the timers");
  return limit;
}

int format(const Arguments& arguments) {
  const Result<Timers> timers = arguments.timers.timers().and_then([&](Timers chosen) {
    chosen.drain = arguments.timers.drain().value_or(chosen.drain);
    return chosen.check().map([&] { return chosen; });
  });
  if (!timers) return report({ErrorCode::kRefused, timers.error()});
  const Result<Duration> limit = fence_limit(*timers, arguments.timers_limit);
  if (!limit) return report({ErrorCode::kRefused, limit.error()});
  FormatOptions options{.timers = *timers,
                        .hosts = arguments.hosts,
                        .floor = arguments.floor,
                        .allows_no_wwid = arguments.allows_no_wwid,
                        .will_sectors = arguments.will_sectors,
                        .ids = arguments.ids,
                        .grouping = arguments.grouping,
                        .sector_bytes = arguments.sector_bytes,
                        .fence_limit = *limit,
                        .give_head_start = give_head_start};
  if (arguments.size_only && arguments.disks.empty())
    return print_size(options, arguments.sector_bytes);

  if (const Result<> suit = timers->check_disks(arguments.disks.size()); !suit)
    return report({ErrorCode::kRefused, suit.error()});
  EventLoop loop("tenure", LogLevel::kWarning);
  const Result<DiskList> disks =
      DiskList::open(loop, arguments.disks,
                     {.claim = true,
                      .least_sector_bytes = arguments.sector_bytes,
                      .queues = std::make_shared<QueueWatch>(arguments.disks)});
  if (!disks) return report({ErrorCode::kRefused, disks.error()});
  if (arguments.size_only) return print_size_for(loop, disks->pointers(), options);
  options.queue_bound = arguments.queue_bound.value_or(queue_bound_for(disks->pointers()));
  const Result<> done = loop.complete(format_disks(loop.scheduler(), disks->pointers(), options));
  if (!done) {
    say(done.error());
    return kFailed;
  }
  if (!options.allows_no_wwid) warn_of_missing_wwids(disks->pointers());
  const Layout layout =
      layout_for(options, std::ranges::min(disks->pointers(), {}, &Disk::size)->size());
  const HostId most_hosts = layout.host_ids * 3 / 4;
  const std::string room =
      most_hosts > options.hosts && layout.gated_ids > 0
          ? fmt::format("\nThe cluster can grow to {} hosts while it runs.", most_hosts)
          : "";
  return conclude(fmt::format(
      "Formatted for {} hosts: renewals every {} s, fence time {} s.\nNo fence time can ever be "
      "over {} s, "
      "and hosts wait that long after a power loss.\nA host may have {} requests "
      "in flight to one array.{}{}",
      options.hosts, to_seconds(timers->renew), to_seconds(timers->fence),
      to_seconds(in_tenths(*limit)), options.queue_bound, describe_wills(layout), room));
}

// It lets a test of a few hosts use the cache: see docs/dev/testing.md.
void add_test_options(CLI::App& command, Arguments& arguments) {
  const auto set_grouping = [&arguments](const std::array<uint16_t, 3>& numbers) {
    arguments.grouping = {numbers[0], numbers[1], numbers[2]};
    if (!arguments.grouping.is_sound())
      throw CLI::ValidationError("--grouping", "a gate must span whole groups, of 1 to 64 IDs");
  };
  command.add_option_function<std::array<uint16_t, 3>>("--grouping", set_grouping)
      ->delimiter(',')
      ->envname("TENURE_GROUPING")
      ->group("");
}

}  // namespace

void add_format(CLI::App& app, Invocation& invocation) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand("format", "Make a new cluster on blank disks");
  command.add_option("disk", arguments->disks,
                     "1, 3 or 5 paths or NBD URIs. Their order numbers them");
  add_hosts_option(command, arguments->hosts, fmt::format("N={}", arguments->hosts));
  add_ids_option(command, arguments->ids);
  arguments->timers.add_to(command);
  command
      .add_option("--timers-limit", arguments->timers_limit,
                  "The longest timers that may ever be set, if longer than these")
      ->option_text("PROFILE|SECONDS");
  add_queue_option(command, arguments->queue_bound, " (default: as many as this host)");
  add_will_option(command, arguments->will_sectors);
  command.add_option("--sector-size", arguments->sector_bytes, "The largest that any host sees")
      ->transform(decimal())
      ->check(CLI::IsMember({512, 4096}))
      ->option_text("{512,4096}=512");
  add_wwid_flag(command, arguments->allows_no_wwid, "--allow-no-wwid");
  command.add_option("--floor", arguments->floor, "Start above this generation of a lost cluster")
      ->transform(decimal())
      ->check(CLI::Range(Generation{0}, kHighestFloor))
      ->option_text("N");
  command.add_flag("--size", arguments->size_only, "Only print the bytes that each disk needs");
  add_test_options(command, *arguments);
  add_json_flag(command);
  command.footer(
      "Examples:\n"
      "  tenure format --size --hosts 800\n"
      "  tenure format /dev/mapper/array-{a,b,c} --hosts 800\n\n"
      "Exit status: 0 done, 1 a disk is unreachable, too small or not blank, 2 bad usage.");
  command.callback([&invocation, arguments] {
    refuse_dashes(invocation);
    invocation.exit_code = format(*arguments);
  });
}

}  // namespace tenure::cli
