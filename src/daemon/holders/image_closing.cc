#include "daemon/holders/image_closing.h"

#include <linux/major.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>

#include "daemon/holders/block_devices.h"
#include "daemon/holders/image_devices.h"
#include "daemon/holders/off_loop.h"
#include "daemon/holders/open_count.h"
#include "daemon/holders/unsent_bytes.h"
#include "images/read_only.h"
#include "images/stacks.h"
#include "platform/clock.h"
#include "platform/disks/block_paths.h"
#include "platform/procfs.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

// udev reads a device after each writer has closed it, so a short wait is usual.
constexpr Duration kExplainAfter = 250ms;
constexpr Duration kReaderStaysAfter = 5s;
constexpr Duration kLookForOpenerEvery = 1s;
constexpr Duration kLongestPause = 100ms;

void untold(const std::string& /*cause*/) {}

bool is_mounted(const std::set<dev_t>& devices) {
  return std::ranges::any_of(file_systems_in(procfs::text_of("/proc/self/mountinfo")),
                             [&](const auto& mount) { return devices.contains(mount.first); });
}

// multipathd would make a map read-only for good if it met a flag on one of its paths.
bool is_a_path(const BlockDevice& image) {
  return std::ranges::any_of(entries_of(block_devices::folder_of(image.number) / "holders"),
                             is_multipath);
}

// No other wait writes back the `family` that has been flagged with it.
Result<bool> write_back(const BlockDevice& image, std::set<dev_t> family, bool has_count) {
  std::vector<block_devices::Node> nodes;
  if (!image.is_still_there()) return true;
  family.merge(devices_over(image.number));
  nodes.reserve(family.size());
  for (const dev_t device : family) nodes.push_back({device_path_of(device), device});
  return block_devices::write_back_flagged(nodes, untold).map([&] {
    for (size_t place = 0; place < nodes.size() && !has_count; ++place)
      block_devices::await_writes_in_flight(nodes[place], untold);
    return true;
  });
}

}  // namespace

Task<ImageClosing::Outcome> ImageClosing::run(const Tools& tools, ImageFlags::Use use, Plan plan) {
  ImageClosing closing(tools, std::move(use), std::move(plan));
  Outcome outcome = co_await closing.take_steps();
  while (co_await closing.follow_identity()) outcome = co_await closing.take_steps();
  co_return outcome;
}

ImageClosing::ImageClosing(const Tools& tools, ImageFlags::Use use, Plan plan)
    : tools_(tools),
      scheduler_(tools.loop.scheduler()),
      use_(std::move(use)),
      plan_(std::move(plan)) {
  use_->stage = ImageFlags::Stage::kLetGo;
}

// Runs `work` off the loop until it succeeds. A lack of descriptors or memory is no answer.
template <typename Work>
Task<typename std::invoke_result_t<Work>::value_type> ImageClosing::insist(std::string cause,
                                                                           Work work) {
  using Answer = std::invoke_result_t<Work>;
  const auto attempt = [work]() -> Answer {
    try {
      return work();
    } catch (const std::system_error& error) {
      return failure("{}", error.what());
    }
  };
  const auto explain = [](ImageClosing& closing, std::string what) -> Task<> {
    co_await closing.scheduler_.sleep(kExplainAfter);
    closing.plan_.explain(what);
  };
  Tasks explaining;
  if (!cause.empty()) explaining.spawn(explain(*this, std::move(cause)));
  for (;; co_await scheduler_.sleep(1s)) {
    Answer answer = co_await off_loop(scheduler_, tools_.threads, attempt);
    if (answer) co_return std::move(*answer);
    plan_.explain("proof that its writes have ended: " + answer.error());
  }
}

Task<ImageClosing::Outcome> ImageClosing::take_steps() {
  const BlockDevice image = use_->image;
  // Of many shares that end in one call, only the last gets past this.
  pass_on();
  co_await tools_.flags.await_writable(use_);
  Survey seen = is_last() ? co_await look() : Survey();
  const bool has_count = seen.has_count;
  std::vector<BlockDevice> idle;
  if (seen.is_ours && has_count) idle = co_await await_count();

  Outcome outcome{.is_counted = !idle.empty() && seen.is_only_way && !plan_.writes_elsewhere &&
                                !is_successor_};
  // The plan's searches know neither of a share's writers nor of a successor. Either's would keep a
  // protected device writable.
  const bool searches_itself =
      seen.is_ours && (is_successor_ || (plan_.shared && seen.is_protected));
  if (!outcome.is_counted) {
    if (searches_itself) co_await await_writers();
    co_await plan_.search();
    // That can have taken days. With no count, nothing shows that a share has no writer left.
    seen =
        is_last() && (has_count || !plan_.shared || searches_itself) ? co_await look() : Survey();
  }
  std::set<dev_t> family;
  if (seen.is_ours) {
    family = co_await tools_.flags.shut(use_);
    outcome.flag = co_await tools_.flags.set(idle.empty() ? seen.to_flag : idle, seen.around);
  }
  if (outcome.flag && has_count) co_await await_count();
  if (outcome.flag && (!has_count || seen.has_other_ways)) {
    if (searches_itself) co_await await_writers();
    if (plan_.search_again) co_await plan_.search_again();
  }
  // The last to close a device writes it back, but an idle map never closes it.
  if (outcome.flag || !idle.empty()) {
    co_await insist(
        fmt::format("the page cache of {} to be written back", device_path_of(image.number)),
        [image, family, has_count] { return write_back(image, family, has_count); });
  }

  outcome.may_have_failed = has_found_writer_ || co_await have_counts_moved();
  // A write that the kernel has given up on can still be in its socket to the array.
  if (outcome.may_have_failed && outcome.is_counted) {
    co_await insist(
        "a closed socket to block storage to deliver its bytes, or to give up",
        [granted = plan_.granted] {
          return unsent_bytes::await_kernels_delivery(granted, untold).map([] { return true; });
        });
  }
  // A loop device keeps its flag when it is detached, for whoever gets that number next.
  if (major(image.number) == LOOP_MAJOR) co_await tools_.flags.clear(std::move(outcome.flag));
  co_return outcome;
}

// The old permit goes only once the successor has its own. If there is none, it goes before a
// second look, so that one which comes later is read-only from the start.
Task<bool> ImageClosing::follow_identity() {
  ImageFlags& flags = tools_.flags;
  if (!flags.protects_any() || !is_last() || use_->image.is_still_there()) co_return false;
  const auto find = [successor = flags.protection().successor, image = use_->image] {
    return Result<std::optional<BlockDevice>>(successor(image));
  };
  std::optional<BlockDevice> successor = co_await insist("", find);
  if (!successor) {
    co_await flags.shut(use_);
    successor = co_await insist("", find);
  }
  if (!successor) co_return false;
  const ImageFlags::Use old = std::exchange(use_, flags.use(*successor, false));
  use_->stage = ImageFlags::Stage::kLetGo;
  is_successor_ = true;
  co_await flags.await_writable(use_);
  co_await flags.shut(old);
  co_return true;
}

// Nobody has vouched for such a writer's writes.
Task<> ImageClosing::await_writers() {
  const auto searching = std::make_shared<bool>();
  co_await await_callback<bool>(scheduler_, [&](auto done) {
    tools_.writers.await({.device = use_->image}, searching,
                         [this, done](const std::string& writer) {
                           if (writer.empty()) return done(true);
                           has_found_writer_ = true;
                           const image_openers::Opener opener{
                               .cause = writer + " to close its image", .writes = true};
                           plan_.explain(opener.cause);
                           if (plan_.found) plan_.found(opener);
                         });
  });
}

bool ImageClosing::pass_on() {
  if (tools_.flags.has_heir(use_->image)) use_->stage = ImageFlags::Stage::kPassedOn;
  return !is_last();
}

Task<ImageClosing::Survey> ImageClosing::look() {
  const std::set<dev_t> named(plan_.opened.begin(), plan_.opened.end());
  const ledger::Id ledger = co_await plan_.ledger();
  co_return co_await insist("",
                            [writer = *use_, named, ledger, goes_on = plan_.goes_on,
                             is_protected = tools_.flags.protection().is_protected,
                             lock_disks = tools_.lock_disks.devices()]() -> Result<Survey> {
                              std::set<dev_t> opened =
                                  ImageDevices::opened_in(ledger::read(ledger));
                              opened.insert(named.begin(), named.end());
                              Survey seen = survey(writer, opened, goes_on, lock_disks);
                              seen.is_protected = std::ranges::any_of(seen.around, is_protected,
                                                                      BlockDevice::with_number);
                              return seen;
                            });
}

// Only root can count or flag. The daemon never closes a lock disk, and could not renew through a
// flag.
ImageClosing::Survey ImageClosing::survey(const ImageFlags::Writer& writer,
                                          const std::set<dev_t>& opened, pid_t goes_on,
                                          const std::vector<dev_t>& lock_disks) {
  const BlockDevice& image = writer.image;
  const std::optional<ImageDevices> devices = ImageDevices::of({image}, opened);
  if (geteuid() != 0 || !devices || ImageFlags::medium_of(image) != writer.start->medium) return {};
  const std::set<dev_t> over = devices_over(image.number);
  const Location location{.kind = Location::Kind::kDevice, .device = image};
  if (std::ranges::find_first_of(over, lock_disks) != over.end() ||
      (goes_on != 0 && image_openers::include(goes_on, {location}).front()))
    return {};
  const bool has_count = open_count::ask(image.number).has_value();
  return {.is_ours = has_count || !(is_mounted(over) || is_a_path(image)),
          .has_count = has_count,
          .has_other_ways = ImageDevices::has_other_ways(image.number),
          .is_only_way = devices->are_counted(),
          .around = devices->all(),
          .to_flag = with_partition_maps(image)};
}

// Returns the image and the idle maps on it. Empty if it has been removed, or is passed on.
Task<std::vector<BlockDevice>> ImageClosing::await_count() {
  using Idle = std::optional<std::vector<BlockDevice>>;
  const auto count = [image = use_->image]() -> Result<Idle> {
    std::vector<BlockDevice> idle;
    for (const dev_t device : open_count::if_closed(image.number))
      idle.push_back(BlockDevice::with_number(device));
    if (!image.is_still_there()) return Idle(std::in_place);
    return idle.empty() ? Idle() : idle;
  };
  const Time began = scheduler_.now();
  Time next_search = began + kExplainAfter;
  image_openers::Opener opener{.pid = plan_.holder};
  for (Duration pause = 1ms;; pause = std::min(2 * pause, kLongestPause)) {
    if (pass_on()) co_return {};
    if (const Idle idle = co_await insist("", count)) co_return *idle;
    co_await scheduler_.sleep(pause);
    if (scheduler_.now() < next_search) continue;

    const Time searched = scheduler_.now();
    opener = co_await insist("", [device = use_->image.number, suspect = opener.pid] {
      return Result<image_openers::Opener>(image_openers::find(device, suspect));
    });
    // A walk of a hypervisor's /proc can take a second, and the opener may stay for days.
    next_search = scheduler_.now() + kLookForOpenerEvery + 10 * (scheduler_.now() - searched);
    plan_.explain(opener.cause);
    const bool stays = opener.writes || searched >= began + kReaderStaysAfter;
    if (!opener.is_hidden && stays && plan_.found) plan_.found(opener);
  }
}

// NVMe counts no errors, and only logs them.
Task<bool> ImageClosing::have_counts_moved() {
  const std::optional<FailureCounts> before = use_->start->failures;
  if (!before) co_return true;
  const bool are_same = co_await insist("", [image = use_->image, before]() -> Result<bool> {
    return failures_of_device(block_devices::folder_of(image.number)) == *before &&
           image.is_still_there();
  });
  co_return !are_same ||
      (before->needs_kernel_log && tools_.lost_writes.last_failed_request() >= use_->granted);
}

}  // namespace tenure
