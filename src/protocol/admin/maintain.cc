#include "protocol/admin/maintain.h"

#include <algorithm>

#include "base/words.h"
#include "protocol/admin/catch_up.h"
#include "protocol/admin/format.h"
#include "protocol/admin/old_formats.h"
#include "protocol/admin/workbench.h"
#include "protocol/events/event_page.h"
#include "protocol/io/queue_bound.h"
#include "protocol/layout/cell.h"
#include "protocol/layout/filler.h"
#include "protocol/layout/record.h"
#include "protocol/layout/wall_floor.h"

namespace tenure {
namespace {

using State = Label::State;

constexpr Duration kLookEvery = 500ms;
constexpr Duration kLateRenewal = 1s;
// No checksum fits it, and it looks neither unused nor unreadable.
constexpr uint8_t kDamage = 0xdb;

// A disk that is left out may still hold an old holder's image writes. So ID 1 starts life as a
// dead host that held every lease, and that only the other disks have drained.
std::vector<Extent> encode_duty_to_drain(const Cluster& cluster, DiskSet drained) {
  const Layout& layout = cluster.layout;
  const Stamp stamp{1, 1};
  ExtentBuilder door(cluster.id, layout.door(1, stamp.epoch));
  door.begin_sector({stamp.epoch, 0});
  ExtentBuilder notices(cluster.id, layout.notice_page(1));
  encode_notices({Notice{.retired = stamp.epoch, .drained = drained}}, notices);
  ExtentBuilder record(cluster.id, layout.record(1));
  encode_record({.stamp = stamp,
                 .left = true,
                 .unpaged = true,
                 .highest = cluster.floor,
                 .renewed = cluster.floor,
                 .filter = Filter::full(),
                 .host_name = "(before maintenance)"},
                record);
  TableNote unpaged;
  unpaged.list(1);
  ExtentBuilder note(cluster.id, layout.table_note());
  encode_table_note(unpaged, note);
  return {door.finish(), note.finish(), notices.finish(), record.finish()};
}

// A disk that was replaced stays so, and an array that is gone stays gone.
Marks carry_copies(std::span<const Remains> disks) {
  // In format 1, an odd number did not mean that an array was gone.
  const auto has_format1 = [](const Remains& disk) {
    return disk.label.kind == Label::Kind::kVersion1;
  };
  std::vector<Remains> later;
  std::ranges::remove_copy_if(disks, std::back_inserter(later), has_format1);
  Marks old = newest_marks(later);
  for (const Remains& disk : disks) {
    uint32_t& copy = old.copies[disk.label.place];
    copy = std::max(copy, disk.label.copy);
    copy += copy % 2;
    if (!disk.lun.empty()) old.name_lun(disk.label.place, disk.lun);
  }
  return {.copies = old.copies, .admitted = old.copies, .luns = old.luns};
}

// An upgrade needs about 5% more room for each ID. Half of the spare IDs may go to make it.
Layout trim_to_fit(Layout layout, SectorNo size) {
  const HostId fewest = std::max<HostId>(layout.host_ids - std::max(layout.host_ids / 8, 1U), 2);
  for (Layout less = layout; less.host_ids >= fewest; --less.host_ids) {
    if (less.sectors() <= size) return less;
  }
  return layout;
}

class Maintenance {
 public:
  Maintenance(Scheduler& scheduler, const std::vector<Disk*>& disks, MaintenanceOptions options)
      : scheduler_(scheduler),
        options_(std::move(options)),
        bench_(scheduler, disks, options_.without, options_.kill_after),
        own_bound_(queue_bound_for(disks)),
        keeper_(uint64_t{options_.machine} << 32 | static_cast<uint32_t>(scheduler.random())) {}

  Task<Chore<Maintained>> run() {
    Chore<> done = co_await bench_.connect();
    if (done) done = co_await read_and_plan();
    if (done) warn_of_missing_wwids();
    if (done) done = co_await look_for_hosts();
    if (done) done = plan_timers();
    if (done) done = check_no_open_id_is_lost();
    if (done) done = co_await check_lost_guests();
    // The seal is at least this far off, and asks again.
    if (done) done = choose_floor(scheduler_.wall_time() + longest_fence()).map([](Generation) {});
    if (done) done = co_await announce();
    // A run that was killed may have a label on its way.
    if (done) done = co_await drain();
    if (done) done = co_await read_and_plan();
    if (done) done = co_await bench_.label_newcomers(keeper_);
    if (done) done = co_await clear_the_view();
    if (done) done = co_await close();
    if (done) done = co_await await_resets();
    // Every old host has been reset, so this ends its writes, to its images too.
    if (done) done = co_await drain();
    if (done) done = co_await read_disks();
    if (done) done = co_await date_lost_guests();
    if (done) done = co_await count_open_ids();
    if (done) done = plan_timers();
    if (done) done = co_await seal();
    // Daemons that were waiting to join see the seal meanwhile, and post on the board no more.
    if (done) done = co_await drain();
    if (done) done = co_await convert();
    if (done) done = co_await add_disks();
    // From here on every run goes by the seals alone, as one that follows an interruption must.
    if (done) done = co_await read_disks();
    if (done) done = co_await rebuild();
    if (done && scheduler_.defends("maintenance-catches-disks-up"))
      done = co_await catch_up(bench_, result_.cluster);
    if (done) done = co_await record_event();
    if (done) done = co_await open();
    co_return done.map([this] { return result_; });
  }

 private:
  Task<Chore<>> read_and_plan() {
    Chore<> done = co_await bench_.read_labels(options_.add_disks);
    if (done) done = as(Setback::kRefused, plan());
    co_return done ? check_no_run_elsewhere() : done;
  }

  // It is no reason to stop, as hosts with a stand-in watchdog take such disks.
  void warn_of_missing_wwids() {
    if (result_.cluster.allows_no_wwid) return;
    if (const Result<> named = bench_.check_wwids(); !named) options_.on_step(named.error());
  }

  // Nothing here can stop or outwait its last write, if its machine is paused or has queued that.
  Chore<> check_no_run_elsewhere() const {
    const auto is_here = [this](uint64_t keeper) { return keeper >> 32 == options_.machine; };
    if (options_.take_over || std::ranges::all_of(bench_.keepers(), is_here)) return {};
    return setback(Setback::kBusy,
                   "a run on another machine, or from before this one booted, has not finished, "
                   "and could still damage a disk. Once it has exited, or its machine is powered "
                   "off, add --take-over");
  }

  // Hosts have opened those, so the cluster has grown to need them.
  Chore<> check_no_open_id_is_lost() const {
    const HostId left = result_.cluster.layout.host_ids;
    for (const Remains& disk : remains_) {
      if (options_.hosts || result_.upgraded || is_behind(disk) || disk.hosts.size() <= left)
        continue;
      return setback(
          Setback::kRefused,
          fmt::format("{} host IDs are open, and with such wills the disks have room for "
                      "{}. Grow them, or say with --hosts how many hosts there are",
                      disk.hosts.size(), left));
    }
    return {};
  }

  bool keeps_wills() const {
    return !options_.forget_lost && bench_.last_cluster().layout == result_.cluster.layout;
  }

  // How far the generation clock had come when hosts last wrote to the disks whose wills count.
  Generation date_of_wills() const {
    Generation date = 0;
    for (const Remains& disk : remains_) {
      const Label& label = disk.label;
      if (!has_wills(label)) continue;
      const bool is_unused = disk.highest() == label.cluster.floor && label.guests_as_of != 0;
      date = std::max(date, is_unused ? label.guests_as_of : disk.highest());
    }
    return date;
  }

  // Whether its run may have been killed as it opened the others, so that no host has run since.
  bool was_about_to_open(const Label& label) const {
    const auto is_sealed_alike = [&](const Remains& disk) {
      return disk.sealed() && disk.label.cluster.revision == label.cluster.revision;
    };
    return label.state == State::kSealed &&
           (label.cluster.floor == last_floor_ ||
            std::cmp_greater(2 * std::ranges::count_if(remains_, is_sealed_alike),
                             bench_.listed()));
  }

  bool has_wills(const Label& label) const {
    return label.cluster.layout == result_.cluster.layout &&
           !remains_of(label).is_of_another_history &&
           (label.cluster.revision + 1 == result_.cluster.revision || was_about_to_open(label));
  }

  // Whether this machine has seen more than the disks show.
  bool are_behind_this_machine() const {
    const Cluster last = bench_.last_cluster();
    return options_.newest_seen(last).floor > last.floor ||
           options_.last_renewal(last) > date_of_wills();
  }

  // Whether every disk may lack something that a majority had. Disks that are behind the others
  // may only have been down, which the operator can know.
  bool are_from_a_backup() const {
    return are_behind_this_machine() ||
           (may_have_lost_a_hosts_writes(remains_) && !options_.none_restored);
  }

  // This machine may not have run since a backup. Hosts that have can then tell by that date.
  Task<Chore<>> date_lost_guests() {
    if (!keeps_wills()) co_return {};
    const Result<std::optional<std::string>> lost = co_await bench_.find_lost_guest();
    if (!lost) co_return setback(Setback::kUnavailable, lost.error());
    if (*lost) guests_as_of_ = date_of_wills();
    co_return {};
  }

  // The fleet has grown to need them, unless the operator gives another size.
  Task<Chore<>> count_open_ids() {
    for (size_t index = 0; index < bench_.size(); ++index) {
      const Label& label = bench_.label(index);
      Layout layout = label.cluster.layout;
      if (layout.ungated_ids() != result_.cluster.layout.ungated_ids()) continue;
      // Release 0.4.0 put no count in its seals.
      if (label.state != State::kSealed || label.kept_ids == 0) {
        const Result<> read =
            co_await bench_.read_gates(index, layout, Workbench::Gates::kLeftOpen);
        if (!read) co_return as(Setback::kUnavailable, read);
      }
      open_ids_ = std::max({open_ids_, label.kept_ids, layout.open_ids()});
    }
    co_return {};
  }

  // A backup has the same bytes as the disks of a cluster that stopped then, so only the operator
  // can say whether its guests should come back.
  Task<Chore<>> check_lost_guests() {
    if (options_.forget_lost || (options_.keep_lost && keeps_wills() && !are_from_a_backup()))
      co_return {};
    const Result<std::optional<std::string>> lost = co_await bench_.find_lost_guest();
    if (!lost) co_return setback(Setback::kUnavailable, lost.error());
    if (!*lost) co_return {};
    if (keeps_wills() && !are_from_a_backup()) {
      co_return setback(
          Setback::kRefused,
          fmt::format("guests such as {} are lost. Add --keep-lost to have them restarted. But if "
                      "most disks are from a backup, they would be started as they were then: add "
                      "--forget-lost, and start them yourself",
                      in_quotes(**lost)));
    }
    if (keeps_wills()) {
      co_return setback(
          Setback::kRefused,
          fmt::format("the disks are from a backup, so guests such as {} would be started as they "
                      "were then. Add --forget-lost, and start the guests yourself. If none was "
                      "restored, {}",
                      in_quotes(**lost),
                      are_behind_this_machine() ? "let the hosts run first"
                                                : "add --keep-lost and --none-restored"));
    }
    co_return setback(
        Setback::kRefused,
        fmt::format("a change of size empties the list of lost leases, and {} is there with its "
                    "definition. Start or forget such guests first, or add --forget-lost",
                    in_quotes(**lost)));
  }

  Task<Chore<>> announce() {
    for (size_t index = 0; index < bench_.size(); ++index) {
      Label label = bench_.label(index);
      label.keeper = keeper_;
      if (Chore<> written = co_await bench_.announce(index, label); !written) co_return written;
    }
    co_return {};
  }

  Label closed(Label label) const {
    label.state = std::max(label.state, State::kClosed);
    label.keeper = keeper_;
    return label;
  }

  Result<> plan() {
    const Cluster last = bench_.last_cluster();
    Cluster& next = result_.cluster = last;
    next.id = scheduler_.random();
    ++next.revision;
    next.level = kFeatureLevel;
    last_floor_ = last.floor;
    if (Result<> counted = plan_disks(); !counted) return counted;
    next.allows_no_wwid = options_.allows_no_wwid.value_or(next.allows_no_wwid);
    Result<Timers> timers = next.timers;
    if (bench_.newest().is_old()) timers = carry_over(next.timers);
    if (options_.timers) timers = *options_.timers;
    if (options_.timers && options_.keeps_renew && last.timers.by_intent)
      timers = Timers::riding_out(timers->ride_out(), last.timers.renew);
    if (!timers) return tl::make_unexpected(timers.error());
    timers->drain = options_.drain.value_or(next.timers.drain);
    if (Result<> checked = timers->check(); !checked) return checked;
    if (Result<> suit = timers->check_disks(bench_.listed()); !suit) return suit;
    next.timers = *timers;
    result_.upgraded = bench_.has_old_format();
    if (Result<> bounded = plan_queue_bound(); !bounded) return bounded;
    if (options_.hosts) {
      next.layout = layout_of_ids(*options_.hosts, 0, next.layout.grouping);
    } else if (result_.upgraded) {
      next.layout = trim_to_fit(next.layout, bench_.least_size());
    }
    if (options_.hosts || next.layout.will_sectors == 0)
      next.layout = with_wills(next.layout, bench_.least_size(), last.layout.will_sectors);
    next.layout.will_sectors = options_.will_sectors.value_or(next.layout.will_sectors);
    if (options_.hosts || options_.will_sectors) plan_spare_ids(last.layout);
    if (!options_.hosts && next.layout.host_ids < last.layout.host_ids)
      result_.ids_given_up = last.layout.host_ids - next.layout.host_ids;
    // No cluster loses its wills, and disks that must grow anyway should get room for them.
    if (next.layout.will_sectors == 0 &&
        (last.layout.will_sectors > 0 || next.layout.sectors() > bench_.least_size()))
      next.layout = with_wills(next.layout, ~SectorNo{0});
    return bench_.check_size(next.layout).map_error([](const std::string& why) {
      return why + ". Grow it, or give fewer --hosts";
    });
  }

  // A change of size takes the spare IDs that now fit. Giving the same size changes nothing.
  void plan_spare_ids(const Layout& last) {
    Layout& next = result_.cluster.layout;
    next.host_ids = next.ungated_ids();
    next.gated_ids = 0;
    const Layout same = with_spare_ids(next, last.host_ids, bench_.least_size());
    next = same == last && !options_.asks_for_ids
               ? same
               : with_spare_ids(next, options_.most_ids, bench_.least_size());
  }

  Result<> plan_disks() {
    result_.disks = bench_.listed();
    result_.disks_added = bench_.has_new_disks() ? bench_.listed() - bench_.size() : 0;
    if (bench_.has_had_steps()) return {};
    if (Result<> all =
            check_all_listed(options_.newest_seen(bench_.last_cluster()), bench_.listed());
        !all)
      return all;
    if (bench_.has_blank_disks() && !options_.add_disks) {
      return failure(
          "the cluster has {}, but {} are listed. To add the blank ones, give --add-disks",
          counted(bench_.size(), "disk"), bench_.listed());
    }
    if (bench_.has_new_disks() && bench_.has_old_format())
      return failure("upgrade the cluster's own disks first, and add others in a second run");
    result_.cluster.disks = bench_.listed();
    return {};
  }

  // It makes room for the hosts that have told of their queues, and with an upgrade or new arrays
  // for this one.
  Result<> plan_queue_bound() {
    uint32_t& bound = result_.cluster.queue_bound;
    const uint32_t old = std::max<size_t>(bound, depth_of(remains_));
    const bool counts_own = result_.upgraded || bench_.has_new_disks();
    bound = options_.queue_bound.value_or(counts_own ? std::max(old, own_bound_) : old);
    // Hosts would drain the other arrays later, and go by the new bound.
    const auto lags = std::bind_front(&Maintenance::is_behind, this);
    if (bound >= old || (options_.without.none() && std::ranges::none_of(remains_, lags)))
      return {};
    return failure("--queue can go below {} only while no disk is left out, or was the last time",
                   old);
  }

  // If the drain is being lengthened or the bound raised, the arrays need that already.
  Task<Chore<>> drain() {
    return bench_.drain(std::max(longest(&Timers::drain), result_.cluster.timers.drain),
                        std::max<size_t>(depth_of(remains_), result_.cluster.queue_bound));
  }

  // Restored disks may have forgotten a later revision, whose hosts still run.
  Cluster newest_seen() const { return options_.newest_seen(bench_.last_cluster()); }

  Duration longest(auto timer) const {
    Duration longest = std::invoke(timer, newest_seen().timers);
    for (size_t index = 0; index < bench_.size(); ++index)
      longest = std::max(longest, std::invoke(timer, bench_.label(index).cluster.timers));
    return longest;
  }

  // That any host may have. The disks may be copies from before the timers grew, so only the limit
  // counts, unless a host of release 0.4.1 has gone beyond it.
  Duration longest_fence() const {
    Duration fence = longest([](const Timers& timers) { return timers.claim_span().fence; });
    for (const Remains& disk : remains_) {
      if (scheduler_.defends("maintenance-outlasts-the-longest-span"))
        fence = std::max<Duration>(fence, disk.marks.setting.awaited);
    }
    if (!scheduler_.defends("maintenance-outlasts-the-limit")) return fence;
    // The timers of an old format could not change, but it may have been upgraded since.
    if (bench_.newest().is_old()) {
      const Cluster seen = newest_seen();
      return seen.stated_limit != 0s ? std::max(fence, seen.fence_limit()) : fence;
    }
    const Duration lowered = newest_marks(remains_).limit.awaited;
    return std::max(fence, std::min(bench_.last_cluster().fence_limit(), lowered));
  }

  // The timers that were set while hosts ran become the header's, unless others are given, and so
  // does a lowered limit. A higher one would not bind a host that starts on copies from before.
  Chore<> plan_timers() {
    Cluster& next = result_.cluster;
    const Marks marks = newest_marks(remains_);
    const Duration limit =
        std::min<Duration>(bench_.last_cluster().fence_limit(), marks.limit.allowed);
    next.stated_limit = in_tenths(limit);
    const Timers set = options_.timers ? next.timers : marks.setting.applied_to(next.timers);
    // In the header they would lengthen each claim. So under a low limit they stay a setting.
    const bool fits = set.claim_span().fence <= limit || next.timers.claim_span().fence > limit ||
                      !scheduler_.defends("set-timers-outlast-a-maintenance");
    if (fits) next.timers = set;
    setting_ =
        fits ? TimerSetting() : TimerSetting{.number = 1, .ride_out = marks.setting.ride_out};
    if (next.timers.claim_span().fence <= limit) return {};
    return setback(
        Setback::kRefused,
        fmt::format("those timers need a fence time of {} s, and this cluster's limit is {} s. "
                    "Give shorter ones. Only `tenure format --timers-limit` can give a "
                    "cluster a higher limit",
                    to_seconds(next.timers.claim_span().fence), to_seconds(limit)));
  }

  // This spares a running cluster from being closed, even for a moment.
  Task<Chore<>> look_for_hosts() {
    if (Chore<> read = co_await read_disks(); !read) co_return read;
    if (std::ranges::none_of(remains_, &Remains::may_have_hosts)) co_return {};
    options_.on_step("checking that the hosts that did not leave are dead");
    co_return co_await watch(remains_, longest(&Timers::slow_renew) + kLateRenewal);
  }

  Task<Chore<>> read_disks() {
    auto found = co_await bench_.read();
    if (!found) co_return tl::make_unexpected(found.error());
    remains_ = std::move(*found);
    co_return as(Setback::kUnavailable, check_enough(remains_, options_.restored));
  }

  // A write mends most unreadable sectors. To a host this one looks damaged, so it is rewritten.
  Task<Chore<>> clear_the_view() {
    if (Chore<> read = co_await read_disks(); !read) co_return read;
    if (!unheard_id(remains_, remains_)) co_return {};
    const auto damage = std::make_shared<const Bytes>(kSectorBytes, kDamage);
    for (size_t index = 0; index < bench_.size(); ++index) {
      for (const Remains::Host& host : remains_[index].hosts) {
        for (const SectorNo sector : host.unheard) {
          const Extent extent{sector, damage};
          if (Chore<> written = co_await bench_.write(index, extent); !written) co_return written;
        }
      }
    }
    if (Chore<> read = co_await read_disks(); !read) co_return read;
    co_return check_heard(remains_);
  }

  Chore<> check_heard(std::span<const Remains> before) const {
    const std::optional<HostId> id = unheard_id(before, remains_);
    if (!id) return {};
    return setback(
        Setback::kUnavailable,
        fmt::format("too few disks can be read where ID {} renews, so its host may be running",
                    *id));
  }

  Task<Chore<>> close() {
    const Chore<> done = co_await relabel_each([this](Label& label) { label = closed(label); });
    if (done) {
      options_.on_step(fmt::format("closed to hosts, and waiting the fence time of {} s",
                                   to_seconds(longest_fence())));
    }
    co_return done;
  }

  // Any majority shows each renewal, so a host that a majority shows not writing has expired.
  Task<Chore<>> await_resets() {
    if (Chore<> read = co_await read_disks(); !read) co_return read;
    const std::vector<Remains> before = remains_;
    const Duration fence = longest_fence();
    const Chore<> quiet = co_await watch(before, fence + drift_allowance(fence));
    co_return quiet ? check_heard(before) : quiet;
  }

  Task<Chore<>> watch(std::vector<Remains> before, Duration length) {
    const Time end = scheduler_.now() + length;
    for (bool last = false; !last;) {
      co_await scheduler_.sleep_until(std::min(end, scheduler_.now() + kLookEvery));
      last = scheduler_.now() >= end;
      if (Chore<> read = co_await read_disks(); !read) co_return read;
      for (size_t index = 0; index < bench_.size(); ++index) {
        if (auto host = remains_[index].writer_since(before[index]))
          co_return co_await give_way(*host, bench_.label(index).cluster);
      }
    }
    co_return {};
  }

  Task<Chore<>> give_way(std::string host, Cluster running) {
    scheduler_.reached("maintenance: found a live host");
    const Chore<> reopened = co_await relabel_each([&](Label& label) {
      if (label.cluster != running || label.state != State::kClosed) return;
      label.state = State::kOpen;
      label.keeper = 0;
    });
    if (!reopened) co_return reopened;
    co_return setback(Setback::kBusy, host + " is running. Every host must leave first");
  }

  const Remains& remains_of(const Label& label) const {
    return *std::ranges::find(remains_, label.place, [](auto& disk) { return disk.label.place; });
  }

  // It may be a retired LUN, on another array than the images.
  bool is_behind(const Remains& disk) const {
    const Label& label = disk.label;
    return label.seal.was_behind || label.cluster.revision + 1 != result_.cluster.revision ||
           disk.missed_a_repair(newest_marks(remains_));
  }

  // That label of format 3, with all that the disks show and the next revision must keep.
  Label with_seal(Label label, uint32_t will_sectors) const {
    const Marks marks = carry_copies(remains_);
    label.seal = {marks.copies, marks.luns, newest_marks(remains_).setting, will_sectors,
                  is_behind(remains_of(label))};
    label.cluster.stated_limit = result_.cluster.stated_limit;
    label.copy = marks.copies[label.place];
    label.cluster.dated = result_.cluster.dated;
    label.guests_as_of = guests_as_of_;
    label.kept_ids = open_ids_;
    label.step = bench_.step_for(label, result_.cluster.floor);
    return label;
  }

  // Only the date accounts for grants that the disks hide. If it is behind them, either this
  // machine's clock is wrong or an earlier one was, and only the operator can tell which.
  Chore<Generation> choose_floor(WallTime now) const {
    Floor floor = floor_of(remains_, plausible(now));
    // This machine has seen a revision that the disks have forgotten.
    if (const Cluster seen = newest_seen(); seen.floor > bench_.last_cluster().floor) {
      const Remains forgotten{.label = {.kind = Label::Kind::kTenure, .cluster = seen}};
      const Floor other = floor_of({&forgotten, 1}, plausible(now));
      floor = {std::max(floor.generation, other.generation),
               floor.is_clock_behind || other.is_clock_behind};
    }
    const bool is_in_doubt =
        now <= kEarliestWallTime || may_hide_a_record(remains_) || are_from_a_backup();
    if (!floor.is_clock_behind || !is_in_doubt || !scheduler_.defends("maintenance-needs-a-date"))
      return floor.generation;
    if (options_.date_is_right) return floor.generation + kLeap;
    return setback(Setback::kRefused,
                   "this machine's date is behind the disks, and they may not show the last "
                   "grants, so generations could fall. Set its clock. If that is right, and "
                   "another's was ahead, add --date-is-right");
  }

  // All that outlives the maintenance is in every label before any record is overwritten.
  Task<Chore<>> seal() {
    Cluster& next = result_.cluster;
    const Chore<Generation> floor = choose_floor(scheduler_.wall_time());
    if (!floor) co_return tl::make_unexpected(floor.error());
    next.floor = *floor;
    next.dated = plausible(scheduler_.wall_time());
    for (const Remains& disk : remains_) result_.bad_sectors += disk.bad_sectors();
    options_.on_step("no host is running, so the disks are being rewritten");
    co_return co_await relabel_each([this, &next, keeps = keeps_wills(),
                                     last = bench_.last_cluster(),
                                     last_is_old = bench_.newest().is_old()](Label& label) {
      Cluster& own = label.cluster;
      const bool keeps_own = keeps && has_wills(label);
      // While disks are being added, the IDs of sealed labels show how far that has come.
      if (!label.is_old() && (label.state != State::kSealed || !bench_.has_new_disks()))
        own.id = last.id;
      label.state = State::kSealed;
      own.floor = next.floor;
      if (label.kind != Label::Kind::kVersion1) own.queue_bound = depth_of(remains_);
      if (label.is_old()) return;
      // A later run may go by this label alone, and must not fall behind a disk that this one
      // opens.
      own.revision = last.revision;
      if (!last_is_old) {
        own.timers = last.timers;
        own.layout = last.layout;
        own.allows_no_wwid = last.allows_no_wwid;
      }
      if (!keeps_own) own.layout.will_sectors = 0;
      label = with_seal(label, last.layout.will_sectors);
    });
  }

  Task<Chore<>> convert() {
    for (size_t index = 0; index < bench_.size(); ++index) {
      Label label = bench_.label(index);
      if (!label.is_old()) continue;
      label.kind = Label::Kind::kTenure;
      label.cluster.timers = result_.cluster.timers;
      label.cluster.layout = result_.cluster.layout.without_wills();
      label.cluster.allows_no_wwid = result_.cluster.allows_no_wwid;
      label.cluster.queue_bound = std::max(label.cluster.queue_bound, result_.cluster.queue_bound);
      if (Chore<> converted = co_await bench_.convert(index, with_seal(label, 0)); !converted)
        co_return converted;
    }
    co_return {};
  }

  Task<Chore<>> add_disks() {
    if (!bench_.has_new_disks()) co_return {};
    options_.on_step("copying the lost leases, cordons and events to the new disks");
    co_return co_await bench_.take_in_newcomers();
  }

  Task<Chore<>> rebuild() {
    Cluster& cluster = result_.cluster;
    // The wills behind a gate must stay in sight.
    if (const HostId last = std::min(open_ids_, cluster.layout.host_ids);
        cluster.layout.has_gate(last) && scheduler_.defends("maintenance-keeps-gates-open"))
      cluster.layout.open(cluster.layout.gate_of(last));
    std::vector<Extent> extents{encode_fresh_hosts(cluster)};
    DiskSet drained;
    for (const Remains& disk : remains_) drained[disk.label.place] = !is_behind(disk);
    if (drained.count() < bench_.listed()) {
      std::ranges::copy(encode_duty_to_drain(cluster, drained), std::back_inserter(extents));
    }
    ExtentBuilder marks(cluster.id, cluster.layout.marks());
    Marks kept = carry_copies(remains_);
    kept.setting = setting_;
    encode_marks(kept, marks);
    extents.push_back(marks.finish());
    // A host that has been off since a disk moved still needs them.
    const Chore<AddressBook> book = co_await bench_.read_addresses();
    if (!book) co_return tl::unexpected(book.error());
    if (book->version() > 0 && scheduler_.defends("maintenance-keeps-the-addresses"))
      extents.push_back(book->encode(cluster.origin));
    for (size_t index = 0; index < bench_.size(); ++index) {
      if (const Result<> erased = co_await bench_.erase_end(index); !erased)
        co_return as(Setback::kUnavailable, erased);
      const bool keeps_wills = bench_.label(index).cluster.layout == cluster.layout;
      keeps_events_ |= keeps_wills;
      std::vector<Extent> all =
          encode_filler(cluster.id, keeps_wills ? cluster.layout.without_wills() : cluster.layout);
      all.insert(all.begin(), encode_signpost());
      all.insert(all.end(), extents.begin(), extents.end());
      for (const Extent& extent : all) {
        if (Chore<> written = co_await bench_.write(index, extent); !written) co_return written;
      }
    }
    co_return {};
  }

  // If the events have gone with the wills, the new log says that there were earlier ones.
  Task<Chore<>> record_event() {
    using namespace events;
    const Cluster& cluster = result_.cluster;
    if (cluster.layout.events().count == 0) co_return {};
    const Event event{
        .kind = "maintenance",
        .text = fmt::format("revision {}: {}, {} host IDs, a fence time of {} s", cluster.revision,
                            counted(bench_.listed(), "disk"), cluster.layout.open_ids(),
                            to_seconds(cluster.timers.fence)),
        .time = scheduler_.wall_time()};
    const SectorNo address = cluster.layout.event_head(kMaintenanceLog);
    EventPage head{.earlier = keeps_events_ || result_.upgraded ? WallTime() : event.time - 1us};
    for (size_t index = 0; index < bench_.size(); ++index) {
      const Result<Buffer> sector = co_await bench_.read(index, Range{address});
      const auto page =
          sector ? decode_page(sector_at(**sector, 0), cluster, address) : std::nullopt;
      if (page && head.is_behind(*page)) head = *page;
    }
    std::vector<Extent> extents;
    if (const auto full = append_to(head, event, cluster, kMaintenanceLog))
      extents.push_back(*full);
    extents.push_back(encode_page(head, cluster, address));
    for (size_t index = 0; index < bench_.size(); ++index) {
      for (const Extent& extent : extents) {
        if (Chore<> written = co_await bench_.write(index, extent); !written) co_return written;
      }
    }
    co_return {};
  }

  Task<Chore<>> open() {
    options_.give_head_start(result_.cluster.id);
    return relabel_each([this, marks = carry_copies(remains_)](Label& label) {
      label = {Label::Kind::kTenure, result_.cluster, label.place, marks.copies[label.place]};
      label.guests_as_of = guests_as_of_;
      label.kept_ids = result_.cluster.layout.open_ids();
      label.step = bench_.step_for(label, result_.cluster.floor);
    });
  }

  Task<Chore<>> relabel_each(std::function<void(Label&)> change) {
    for (size_t index = 0; index < bench_.size(); ++index) {
      Label label = bench_.label(index);
      change(label);
      if (label == bench_.label(index)) continue;
      if (Chore<> written = co_await bench_.relabel(index, label); !written) co_return written;
    }
    co_return {};
  }

  Scheduler& scheduler_;
  const MaintenanceOptions options_;
  Workbench bench_;
  const uint32_t own_bound_;
  const uint64_t keeper_;
  std::vector<Remains> remains_;
  TimerSetting setting_;
  bool keeps_events_ = false;
  Generation last_floor_ = 0;  // Before this run's seals.
  Generation guests_as_of_ = 0;
  HostId open_ids_ = 0;
  Maintained result_;
};

Result<> check_options(const std::vector<Disk*>& list, const MaintenanceOptions& options) {
  const size_t disks = list.size() > kMaxDisks ? list.size() : listed_places(list).count();
  if (auto counted = check_disk_count(disks); !counted) return counted;
  if ((options.without & ~listed_places(list)).any() || options.without.count() > disks / 2)
    return failure("only a minority of the {} disks that are listed can be left out", disks);
  if (auto counted = check_host_count(options.hosts.value_or(1)); !counted) return counted;
  if (auto ranged = check_queue_bound_range(options.queue_bound.value_or(kLeastQueueBound));
      !ranged)
    return ranged;
  return options.timers ? options.timers->check() : Result<>();
}

}  // namespace

Task<Chore<Maintained>> maintain(Scheduler& scheduler, std::vector<Disk*> disks,
                                 MaintenanceOptions options) {
  if (const Result<> checked = check_options(disks, options); !checked)
    co_return setback(Setback::kRefused, checked.error());
  Maintenance maintenance(scheduler, disks, std::move(options));
  co_return co_await maintenance.run();
}

}  // namespace tenure
