#include "daemon/holders/image_flags.h"

#include <algorithm>

#include "daemon/holders/block_devices.h"
#include "daemon/holders/flag_notes.h"
#include "daemon/holders/off_loop.h"
#include "daemon/holders/open_count.h"
#include "images/read_only.h"
#include "images/stacks.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

bool overlap(const std::set<dev_t>& some, const std::set<dev_t>& others) {
  return std::ranges::any_of(some, [&](dev_t device) { return others.contains(device); });
}

// A device that has become protected meanwhile is no longer ours to change.
Result<> clear_own(std::vector<BlockDevice> devices, const ImageFlags::Protection& protection) {
  const auto protected_ones = std::ranges::partition(devices, std::not_fn(protection.is_protected));
  flag_notes::forget({protected_ones.begin(), protected_ones.end()});
  return flag_notes::clear({devices.begin(), protected_ones.begin()});
}

Result<> make_writable(const BlockDevice& image, const ImageFlags::Protection& protection) {
  std::vector<BlockDevice> noted = flag_notes::all();
  const std::set<dev_t> around = noted.empty() ? std::set<dev_t>() : devices_around(image.number);
  std::erase_if(noted, [&](const BlockDevice& other) { return !around.contains(other.number); });
  return clear_own(std::move(noted), protection);
}

ImageFlags::Start start_of(const BlockDevice& image, bool is_new) try {
  ImageFlags::Start start{open_count::ask(image.number).has_value(), ImageFlags::medium_of(image)};
  if (!is_new) return start;
  if (auto failures = failures_of_device(block_devices::folder_of(image.number)))
    start.failures = std::move(*failures);
  return start;
} catch (const std::system_error&) {
  return {};
}

}  // namespace

ImageFlags::ImageFlags(EventLoop& loop) : loop_(loop) {
  for (const BlockDevice& device : flag_notes::all()) {
    if (flag_notes::is_left_over(device))
      tasks_.spawn(change({device.number}, [device] { return flag_notes::clear({device}); }));
  }
}

// A partition's is its disk's.
std::string ImageFlags::medium_of(const BlockDevice& image) {
  const std::filesystem::path folder = block_devices::folder_of(image.number);
  return first_line(folder / "diskseq") + first_line(folder / "../diskseq");
}

ImageFlags::Use ImageFlags::use(const BlockDevice& image, bool is_new) {
  auto writer = std::make_shared<Writer>(Writer{image, host_now()});
  const auto place = writers_.emplace(image.number, writer.get());
  const auto forget = lifetime_.guard([this, place, image] {
    writers_.erase(place);
    close_if_unneeded(image);
  });
  Use use(writer.get(), [writer, forget = forget](Writer*) mutable { forget(); });
  tasks_.spawn(prepare(use, is_new));
  return use;
}

Task<> ImageFlags::prepare(Use use, bool is_new) {
  if (protects_any() && is_new) {
    co_await loop_.scheduler().yield();  // The caller has yet to note its grant.
    protection_.commit();
  }
  const auto start = std::make_shared<Start>();
  const std::set<dev_t> devices{use->image.number};
  const auto work = [start, is_new, image = use->image, protection = protection_] {
    *start = start_of(image, is_new);
    Result<> opened = protection.open(image);
    return make_writable(image, protection).and_then([&] { return opened; });
  };
  co_await change(devices, work);
  std::exchange(use, {})->start = std::move(*start);
  changed_.notify();
}

Task<> ImageFlags::await_writable(Use use) {
  co_await changed_.until([&] { return use->start.has_value(); });
}

bool ImageFlags::is_in_use(dev_t device) const {
  const auto [first, end] = writers_.equal_range(device);
  return std::any_of(first, end,
                     [](const auto& writer) { return writer.second->stage == Stage::kInUse; });
}

template <typename Test>
bool ImageFlags::has_writer(const BlockDevice& image, Test test) const {
  const auto [first, end] = writers_.equal_range(image.number);
  return std::any_of(first, end, [&](const auto& each) {
    return each.second->image == image && test(*each.second);
  });
}

bool ImageFlags::has_heir(const BlockDevice& image) const {
  return has_writer(image, [](const Writer& other) {
    return other.stage == Stage::kInUse && other.is_closed_at_end;
  });
}

void ImageFlags::close_if_unneeded(const BlockDevice& image) {
  if (!has_writer(image, [](const Writer& other) { return other.stage != Stage::kPassedOn; }))
    protection_.closed(image);
}

// A grant that comes after the check queues its change behind this one.
Task<std::set<dev_t>> ImageFlags::shut(Use use) {
  use->stage = Stage::kShut;
  const BlockDevice image = use->image;
  const auto family = std::make_shared<std::set<dev_t>>();
  if (!protects_any() ||
      has_writer(image, [](const Writer& other) { return other.stage < Stage::kShut; }))
    co_return *family;
  const std::set<dev_t> devices{image.number};
  tasks_.spawn(change(devices, [family, image, shut = protection_.shut] {
    return shut(image).map([&](std::set<dev_t> flagged) { *family = std::move(flagged); });
  }));
  co_await await_changes(devices);
  co_return *family;
}

std::set<BlockDevice> ImageFlags::devices_of_grants() const {
  std::set<BlockDevice> devices;
  for (const auto& [number, writer] : writers_) devices.insert(writer->image);
  return devices;
}

// A grant that comes after the check queues its change behind this one.
Task<ImageFlags::Flag> ImageFlags::set(std::vector<BlockDevice> devices, std::set<dev_t> around) {
  if (std::ranges::any_of(around, std::bind_front(&ImageFlags::is_in_use, this))) co_return nullptr;
  const dev_t image = devices.front().number;
  auto flagged = std::static_pointer_cast<Flagged>(flags_[image].lock());
  if (!flagged) {
    const auto kept = std::make_shared<Flagged>();
    const auto drop = lifetime_.guard([this, kept, image] {
      flags_.erase(image);
      tasks_.spawn(drop_flag(kept));
    });
    flagged.reset(kept.get(), [drop = drop](Flagged*) mutable { drop(); });
    flags_[image] = flagged;
  }
  flagged->devices.insert(flagged->devices.end(), devices.begin(), devices.end());
  flagged->around.insert(around.begin(), around.end());
  tasks_.spawn(change(around, std::bind_front(flag_notes::set, devices)));
  co_await await_changes(around);
  co_return flagged;
}

// The device may have become protected just as this flag went, so it is looked at again.
Task<> ImageFlags::drop_flag(std::shared_ptr<Flagged> flagged) {
  const auto was_set = std::make_shared<bool>();
  const auto work = [was_set, devices = flagged->devices, protection = protection_] {
    *was_set = std::ranges::any_of(devices, flag_notes::has);
    return clear_own(devices, protection);
  };
  co_await change(flagged->around, work);
  if (*was_set) protection_.look_again(flagged->devices.front());
}

Task<> ImageFlags::clear(Flag flag) {
  if (!flag) co_return;
  const std::set<dev_t> around = static_cast<Flagged*>(flag.get())->around;
  flag.reset();
  co_await await_changes(around);
}

std::function<void()> ImageFlags::clear_before(Flag flag, std::function<void()> done) {
  if (!flag) return done;
  return lifetime_.guard([this, kept = std::make_shared<Flag>(std::move(flag)), done] {
    tasks_.spawn(clear_and_run(std::move(*kept), done));
  });
}

Task<> ImageFlags::clear_and_run(Flag flag, std::function<void()> done) {
  co_await clear(std::move(flag));
  done();
}

// It takes its place in the queue at once. Only `tasks_` may run it, as it cannot be cancelled.
Task<> ImageFlags::change(std::set<dev_t> devices, std::function<Result<>()> work) {
  const auto own = changing_.insert(changing_.end(), std::move(devices));
  co_await changed_.until([&] {
    return std::none_of(changing_.begin(), own,
                        [&](const std::set<dev_t>& earlier) { return overlap(*own, earlier); });
  });
  const Result<> result = co_await off_loop(loop_.scheduler(), threads_, std::move(work));
  if (!result && std::exchange(last_failure_, result.error()) != result.error())
    loop_.log(LogLevel::kWarning, result.error());
  changing_.erase(own);
  changed_.notify();
}

Task<> ImageFlags::await_changes(std::set<dev_t> devices) {
  co_await changed_.until([&] {
    return std::ranges::none_of(changing_, std::bind_front(overlap, std::cref(devices)));
  });
}

}  // namespace tenure
