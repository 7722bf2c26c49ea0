// The end of a ward's writes. Each block device that it wrote is closed once, whichever of its
// leases asks first: see ImageClosing. A file's leases wait for its other writers on this host.
//
// An offer cannot wait for that, since a paused QEMU keeps its images open, and in a migration the
// taker has them open too. Nor can the release of an image that QEMU goes on reading, as it does
// after a snapshot.

#include <algorithm>
#include <ranges>

#include "daemon/wards/ward.h"
#include "images/leases.h"

namespace tenure {

// A guest that only reads a disk has no sharers' mark.
bool Ward::writes_device(const std::string& name, const Lease& lease) {
  return lease.guarded.kind == Guarded::Kind::kDevice && lease.guarded.device.serial != 0 &&
         has_image(lease.image_disks) && (!lease.shared || is_mark_of_sharers(name));
}

bool Ward::writes_file(const Lease& lease) {
  return lease.guarded.file.with_name != 0 && has_image(lease.image_disks) && !lease.shared;
}

// Those under which it writes that device.
std::vector<std::string> Ward::leases_on(const BlockDevice& image) const {
  std::vector<std::string> names;
  for (const auto& [name, lease] : leases_) {
    if (lease.guarded.device == image && writes_device(name, lease)) names.push_back(name);
  }
  return names;
}

void Ward::follow_device(const std::string& name, bool is_new) {
  const Lease& lease = leases_.at(name);
  if (!writes_device(name, lease)) return;
  std::shared_ptr<Device>& device = devices_[lease.guarded.device];
  if (device && !device->is_closing) return;
  device = std::make_shared<Device>(Device{peer_->image_flags().use(lease.guarded.device, is_new)});
  tasks_.spawn(go_on_once_writable(device->use));
}

// A guest that migrates is paused meanwhile.
Task<> Ward::go_on_once_writable(ImageFlags::Use use) {
  co_await peer_->image_flags().await_writable(std::move(use));
  look_at_drains_.set(loop_.now());
}

bool Ward::are_devices_writable() const {
  return std::ranges::all_of(
      devices_, [](const auto& device) { return device.second->use->start.has_value(); });
}

// Null unless the ward is giving the device up, and nobody else can have taken it over. A lease
// that is reserved stays on this host.
std::shared_ptr<Ward::Device> Ward::begin_closing(const BlockDevice& image) {
  const auto found = devices_.find(image);
  if (found == devices_.end()) return nullptr;
  const std::vector<std::string> names = leases_on(image);
  const auto is_ending = [this](const std::string& name) {
    return leases_.at(name).closing && !reservations_.keeps(name);
  };
  // Another share may have left its count to one that is on offer.
  const auto is_held = [this](const std::string& name) {
    return !leases_.at(name).offered || leases_.at(name).shared;
  };
  if (!found->second->is_closing) {
    if (!std::ranges::all_of(names, is_ending) || std::ranges::none_of(names, is_held))
      return nullptr;
    found->second->is_closing = true;
    tasks_.spawn(close_device(found->second));
  }
  return found->second;
}

Task<> Ward::close_device(std::shared_ptr<Device> device) {
  const BlockDevice image = device->use->image;
  const Delay explain = [this, device = std::weak_ptr(device)](const std::string& cause) {
    const std::shared_ptr<Device> closing = device.lock();
    for (const std::string& name : closing ? closing->awaited_by : std::set<std::string>()) {
      if (leases_.contains(name)) host_.keep_until(name, leases_.at(name).generation, cause);
    }
  };
  DiskSet image_disks;
  bool shared = true;
  for (const std::string& name : leases_on(image)) {
    image_disks |= leases_.at(name).image_disks.value_or(~DiskSet());
    shared = shared && leases_.at(name).shared;
  }
  const auto search_again = [&]() -> Task<> {
    if (!shared) co_await outwait_other_writers({.device = image}, image_disks, explain);
  };
  const auto search = [&]() -> Task<> {
    co_await search_again();
    co_await await_writes(image_disks, {image}, explain);
  };
  ImageClosing::Plan plan{.goes_on = gone_ ? 0 : peer_->pid(),
                          .granted = peer_->came(),
                          .shared = shared,
                          .search = search,
                          .search_again = search_again,
                          .explain = explain};
  device->closed = co_await peer_->close_image(device->use, std::move(plan));
  closed_.notify();
}

Task<> Ward::await_writes(DiskSet image_disks, std::vector<BlockDevice> images, Delay explain) {
  const LateWrites::Scope scope{.written = peer_->written_as_a_guest(),
                                .image_disks = image_disks,
                                .granted = peer_->came(),
                                .images = std::move(images)};
  co_await await_callback<bool>(loop_.scheduler(),
                                [&](auto done) { peer_->on_writes_ended(scope, done, explain); });
}

// Of an image that the ward holds alone. Empty if there is none.
Task<std::string> Ward::find_other_writer() {
  std::string found;
  const auto search = [&](ImageWriters::Query image) -> Task<> {
    const auto searching = std::make_shared<bool>();
    const std::string writer = co_await await_callback<std::string>(
        loop_.scheduler(), [&](auto done) { peer_->await_image_writers(image, searching, done); });
    if (!writer.empty()) found = writer;
  };
  std::vector<Task<>> searches;
  for (const auto& [name, lease] : leases_) {
    if (writes_file(lease)) {
      searches.push_back(search({.file = lease.guarded.file, .but = peer_->pid()}));
    } else if (writes_device(name, lease) && !lease.shared) {
      searches.push_back(search({.device = lease.guarded.device, .but = peer_->pid()}));
    }
  }
  co_await run_together(loop_.scheduler(), std::move(searches));
  co_return found;
}

// A backup job, say, may have opened the image beside the guest. Nobody vouches for its writes, so
// this also waits for all that it can have left in the kernel for those arrays.
Task<> Ward::outwait_other_writers(ImageWriters::Query image, DiskSet image_disks, Delay explain) {
  // Its manager has said that a ward which goes on writes no more, whatever it keeps open.
  const std::string itself = gone_ ? "" : fmt::format("process {}", peer_->pid());
  // A start waits only a few seconds for a lease, unless that shows to be ending.
  const auto explain_later = [](Scheduler& scheduler, Delay tell) -> Task<> {
    co_await scheduler.sleep(250ms);
    tell("a search for its image's other writers");
  };
  Tasks explaining;
  explaining.spawn(explain_later(loop_.scheduler(), explain));
  bool found = false;
  auto searching = std::make_shared<bool>();
  co_await await_callback<bool>(loop_.scheduler(), [&](auto done) {
    peer_->await_image_writers(image, searching, [&, done](const std::string& writer) {
      explaining.cancel();
      if (writer.empty() || writer == itself) {
        searching.reset();
        return done(true);
      }
      found = true;
      explain(writer + " to close its image");
    });
  });
  if (!found) co_return;
  LateWrites::Scope scope{.may_run = true, .image_disks = image_disks, .granted = peer_->came()};
  if (image.device.serial != 0) scope.images = {image.device};
  co_await await_callback<bool>(loop_.scheduler(),
                                [&](auto done) { peer_->on_writes_ended(scope, done, explain); });
}

Task<> Ward::close_after_writes(std::string name, std::function<void()> done) {
  const std::vector<BlockDevice> images = images_under(leases_.at(name));
  const DiskSet image_disks = leases_.at(name).image_disks.value_or(~DiskSet());
  const Delay explain = [this, name, generation = leases_.at(name).generation](const auto& why) {
    host_.keep_until(name, generation, why);
  };
  co_await loop_.scheduler().yield();  // The others that are given up with it are then closing too.
  // An offer's taker may have the file open, and a lease that is reserved stays on this host.
  if (const auto own = leases_.find(name); own != leases_.end() && writes_file(own->second) &&
                                           !own->second.offered && !reservations_.keeps(name)) {
    const Guarded& image = own->second.guarded;
    co_await outwait_other_writers({.file = image.file, .counted = image.counted}, image_disks,
                                   explain);
  }
  std::vector<BlockDevice> written = images;
  if (images.empty()) std::ranges::copy(std::views::keys(devices_), std::back_inserter(written));
  std::vector<std::shared_ptr<Device>> closings;
  for (const BlockDevice& image : written) {
    if (auto device = begin_closing(image)) closings.push_back(std::move(device));
  }
  for (const auto& device : closings) device->awaited_by.insert(name);
  for (const auto& device : closings) {
    co_await closed_.until([&] { return device->closed.has_value(); });
    done = peer_->image_flags().clear_before(device->closed->flag, done);
  }
  if (images.empty() || closings.size() < images.size())
    co_await await_writes(image_disks, images, explain);
  if (host_.expired() || !leases_.contains(name)) co_return;
  close(name, done);
  if (is_idle()) idle_();
}

}  // namespace tenure
