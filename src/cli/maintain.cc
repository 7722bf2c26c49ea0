#include "protocol/admin/maintain.h"

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>

#include "cli/cluster_options.h"
#include "cli/kill_timer.h"
#include "config/option.h"
#include "platform/disks/disk_list.h"
#include "platform/disks/head_starts.h"
#include "platform/disks/seen_clusters.h"
#include "protocol/io/raw_disk.h"
#include "watchdog/resets/option.h"
#include "wire/setback_error.h"

namespace tenure::cli {
namespace {

struct Arguments {
  Config config;
  TimerOptions timers;
  std::optional<HostId> hosts;
  HostId ids = kMaxHostIds;
  const CLI::Option* ids_option = nullptr;
  std::optional<bool> allows_no_wwid;
  std::optional<uint32_t> queue_bound;
  std::optional<uint32_t> will_sectors;
  bool forget_lost = false;
  bool keep_lost = false;
  bool none_restored = false;
  bool restored = false;
  bool date_is_right = false;
  bool add_disks = false;
  std::vector<size_t> without;
  bool take_over = false;
  std::optional<std::string> state_dir;
};

std::string describe(const Maintained& done, const std::vector<size_t>& without) {
  const Cluster& cluster = done.cluster;
  std::string text =
      fmt::format("Revision {}: {} host IDs, renewals every {} s, fence time {} s. Hosts may join.",
                  cluster.revision, cluster.layout.open_ids(), to_seconds(cluster.timers.renew),
                  to_seconds(cluster.timers.fence));
  text += fmt::format("\nA host may have {} requests in flight to one array.", cluster.queue_bound);
  text += describe_wills(cluster.layout);
  if (done.upgraded) text += "\nThe disks now have format 3, which earlier releases cannot use.";
  if (done.disks_added > 0)
    text += fmt::format("\nThe cluster now has {} disks. List them on every host, in that order.",
                        done.disks);
  if (done.ids_given_up > 0) {
    text +=
        fmt::format("\nSpare host IDs given up, so that it fits on them: {}.", done.ids_given_up);
  }
  if (done.bad_sectors > 0) text += fmt::format("\nBad sectors mended: {}.", done.bad_sectors);
  for (const size_t disk : without)
    text +=
        fmt::format("\nDisk {0} votes no more. When it is back, run: tenure disk repair {0}", disk);
  return text;
}

// The ID of a boot is random, and starts with eight hexadecimal digits.
Result<uint32_t> this_machine() {
  constexpr const char* kBootId = "/proc/sys/kernel/random/boot_id";
  uint32_t machine = 0;
  if (std::ifstream(kBootId) >> std::hex >> machine) return machine;
  return failure("cannot read {}", kBootId);
}

// That of the first disk which is formatted. A new one may have a place before it.
size_t sector_bytes_of(EventLoop& loop, const std::vector<std::string>& addresses) {
  for (size_t place = 0; place < addresses.size(); ++place) {
    const auto disk = open_disk(loop, addresses[place], {.read_only = true});
    if (!disk || addresses[place] == kNoDisk) continue;
    RawDisk raw(loop.scheduler(), **disk, place);
    if (!loop.complete(raw.connect())) break;
    if (loop.complete(raw.read_label()).value_or(Label()).kind == Label::Kind::kTenure)
      return (*disk)->slot_bytes();
  }
  return kSectorBytes;
}

// Disks that are added get the others' --sector-size. An NBD server chooses its own.
Result<DiskList> open_disks(EventLoop& loop, const Arguments& arguments) {
  const std::vector<std::string>& addresses = arguments.config.disks;
  const auto queues = std::make_shared<QueueWatch>(addresses, arguments.config.uncounted_queue);
  const size_t sector_bytes = arguments.add_disks ? sector_bytes_of(loop, addresses) : kSectorBytes;
  return DiskList::open(addresses, [&](size_t place) {
    return find_route(addresses[place]).and_then([&](const Route& route) {
      return open_disk(
          loop, addresses[place], route,
          {.least_sector_bytes = is_nbd(route) ? kSectorBytes : sector_bytes, .queues = queues});
    });
  });
}

int maintain_disks(const Arguments& arguments) {
  const size_t listed = arguments.config.disks.size();
  if (listed == 0) return report({ErrorCode::kRefused, std::string(kNameTheDisks)});
  const Result<uint32_t> machine = this_machine();
  if (!machine) return report({ErrorCode::kRefused, machine.error()});
  MaintenanceOptions options{.keeps_renew = !arguments.timers.has_renew(),
                             .drain = arguments.timers.drain(),
                             .most_ids = arguments.ids,
                             .asks_for_ids = arguments.ids_option->count() > 0,
                             .hosts = arguments.hosts,
                             .allows_no_wwid = arguments.allows_no_wwid,
                             .queue_bound = arguments.queue_bound,
                             .will_sectors = arguments.will_sectors,
                             .forget_lost = arguments.forget_lost,
                             .keep_lost = arguments.keep_lost,
                             .none_restored = arguments.none_restored,
                             .restored = arguments.restored,
                             .date_is_right = arguments.date_is_right,
                             .add_disks = arguments.add_disks,
                             .machine = *machine,
                             .take_over = arguments.take_over,
                             .on_step = say,
                             .give_head_start = give_head_start};
  const SeenClusters seen(arguments.state_dir.value_or(kPackagedStateDir));
  options.newest_seen = std::bind_front(&SeenClusters::newest, seen);
  options.last_renewal = std::bind_front(&SeenClusters::last_renewal, seen);
  for (const size_t disk : arguments.without) {
    if (disk >= listed) {
      return report(
          {ErrorCode::kRefused,
           fmt::format("there is no disk {}: those listed run from 0 to {}", disk, listed - 1)});
    }
    options.without.set(disk);
  }
  if (arguments.timers.given()) {
    const Result<Timers> timers = arguments.timers.timers();
    if (!timers) return report({ErrorCode::kRefused, timers.error()});
    options.timers = *timers;
  }
  const auto kill_after = make_kill_timer();
  if (!kill_after) return report({ErrorCode::kRefused, kill_after.error()});
  options.kill_after = *kill_after;
  // Dying of a closed terminal or pipe would leave the cluster closed.
  std::signal(SIGHUP, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);

  EventLoop loop("tenure", LogLevel::kWarning);
  const Result<DiskList> disks = open_disks(loop, arguments);
  if (!disks) return report({ErrorCode::kRefused, disks.error()});
  const Chore<Maintained> done =
      loop.complete(maintain(loop.scheduler(), disks->pointers(), std::move(options)));
  if (!done) return report(to_error(done.error()));
  return conclude(describe(*done, arguments.without));
}

}  // namespace

void add_maintain(CLI::App& app, Invocation& invocation) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand(
      "maintain", "Upgrade or add disks, or change the timers or hosts, once every host has left");
  add_config_option(command, arguments->config);
  command.add_option("disk", arguments->config.disks,
                     "Every disk, in order (default: those in the configuration file)");
  add_hosts_option(command, arguments->hosts, "N");
  arguments->ids_option = add_ids_option(command, arguments->ids)->needs("--hosts");
  arguments->timers.add_to(command);
  add_wwid_flag(command, arguments->allows_no_wwid, "--allow-no-wwid,!--require-wwid");
  add_queue_option(command, arguments->queue_bound, "");
  add_will_option(command, arguments->will_sectors);
  // Lets the layout change, or a backup be used, while guests are lost; no other gain was measured.
  // Off, because nothing would start those guests again. Give it if they are not wanted. See
  // journal/lost-leases.md.
  command.add_flag("--forget-lost", arguments->forget_lost,
                   "Empty the list of lost leases, and the events");
  // Off, because a backup's guests would be started as they were then. See journal/bugs/R560.md.
  command
      .add_flag("--keep-lost", arguments->keep_lost,
                "Keep the guests on that list: most disks are not from a backup")
      ->excludes("--forget-lost");
  // Lets the guests be kept after several arrays have failed in turn. Off, because a restored disk
  // looks like one that was down. See journal/bugs/K715.md.
  command
      .add_flag("--none-restored", arguments->none_restored,
                "Disks that are behind the rest were only down")
      ->needs("--keep-lost");
  // Off, because hosts on retired LUNs could run beside the others. See journal/bugs/R521.md.
  command.add_flag("--restored", arguments->restored,
                   "Disks from before their repairs were restored, and are no retired LUNs");
  // Lets a run go on after another machine's clock was ahead, by a leap of the generations. Off,
  // because after a restore of an older backup they would fall. See journal/bugs/R500.md.
  command.add_flag("--date-is-right", arguments->date_is_right,
                   "This machine's date is right, though the disks are ahead of it");
  // Off, so that a longer list never changes the cluster by mistake. See journal/more-disks.md.
  command.add_flag("--add-disks", arguments->add_disks,
                   "Add the list's blank disks, to make 3 or 5");
  command.add_option("--without", arguments->without, "A disk that is down, by number. Repeatable")
      ->transform(decimal())
      ->check(CLI::Range(size_t{0}, kMaxDisks - 1))
      ->option_text("N")
      ->allow_extra_args(false);
  // Lets a run finish what another machine or boot began; no other gain was measured. Off, because
  // that run could wake and damage a disk. Give it once that run has exited, or its machine is
  // powered off. See journal/bugs/G6d.md.
  command.add_flag("--take-over", arguments->take_over,
                   "An unfinished run on another machine has exited, or that is powered off");
  add_state_dir_option(command, arguments->state_dir);
  add_json_flag(command);
  command.footer(
      "It takes the longest fence time, in which no host can join. What is not given stays as it\n"
      "is, and bad sectors are mended. If it is interrupted, run it again.\n\n"
      "Examples:\n"
      "  tenure maintain --timers fast\n"
      "  tenure maintain --add-disks /dev/mapper/array-{a,b,c,d,e}\n"
      "  tenure maintain --hosts 1200 /dev/mapper/array-{a,b,c}\n\n"
      "Exit status: 0 done, 2 refused, 69 a disk is unavailable,\n"
      "75 a host or another run may be running.");
  command.callback([&invocation, arguments] {
    refuse_dashes(invocation);
    invocation.exit_code = maintain_disks(*arguments);
  });
}

}  // namespace tenure::cli
