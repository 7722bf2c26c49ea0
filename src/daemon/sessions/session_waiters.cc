// Requests that wait for an image which their own process has open.
//
// An image's lease lasts until nobody on its host has it open. So if the lease is on this host, or
// comes here first, such a waiter keeps it from ending, for itself and for every other host.

#include <algorithm>

#include "base/in_quotes.h"
#include "daemon/sessions/session.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 1s;

}  // namespace

// A presenter waits for an offer, which is refused instead.
void Session::watch_waiters(wire::Id id, const std::vector<LeaseRequest>& leases,
                            const Locations& images) {
  const auto open = acquires_.find(id);
  if (open == acquires_.end()) return;
  for (const auto& [index, image] : images) {
    const bool can_be_open =
        image.kind == Location::Kind::kDevice || image.kind == Location::Kind::kFile;
    // Only a file's lease waits for an image that is merely its name.
    if (index < leases.size() && can_be_open && leases[index].presents == 0 &&
        (!leases[index].image.empty() || image.kind == Location::Kind::kFile))
      open->second.awaited[index] = {known_as(leases[index]), image, !leases[index].image.empty()};
  }
  if (!open->second.awaited.empty() && !std::exchange(watches_waiters_, true))
    tasks_.spawn(refuse_waiters_with_open_images());
}

// It may open the image at any time, in another thread.
Task<> Session::refuse_waiters_with_open_images() {
  while (watches_waiters_) {
    co_await loop_.scheduler().sleep(kLookEvery);
    watches_waiters_ = false;
    std::vector<std::pair<wire::Id, uint32_t>> waiters;
    std::vector<Location> images;
    for (const auto& [id, open] : acquires_) {
      for (const auto& [index, image] : open.awaited) {
        if (!open.together && !open.undecided.contains(index)) continue;
        watches_waiters_ = true;
        if (loop_.now() < open.asked + kLookEvery || may_have_open(image.location)) continue;
        waiters.emplace_back(id, index);
        images.push_back(image.location);
      }
    }
    if (images.empty()) continue;
    const std::vector<bool> is_open = co_await peer_->has_open(images);
    for (size_t place = 0; place < waiters.size(); ++place) {
      if (is_open[place]) co_await refuse_waiter(waiters[place].first, waiters[place].second);
    }
  }
}

// One thread may hold the lease while another waits for it, on this connection or on its own.
bool Session::may_have_open(const Location& image) const {
  const bool is_device = image.kind == Location::Kind::kDevice;
  if (peer_->has_other_connections() &&
      (!is_device || peer_->image_flags().is_in_use(image.device.number)))
    return true;
  const uint64_t file = ImageWriters::File::at(image).with_file_system;
  return std::ranges::any_of(held_, [&](const auto& held) {
    const Grant& grant = held.second;
    return !grant.ending && (is_device ? grant.device_number() == image.device.number
                                       : grant.file.with_file_system == file);
  });
}

Task<> Session::refuse_waiter(wire::Id id, uint32_t index) {
  if (!acquires_.contains(id) || !acquires_.at(id).awaited.contains(index)) co_return;
  const WaitedImage image = acquires_.at(id).awaited.at(index);
  using Found = std::vector<ImageFinder::Found>;
  const auto find = [&](auto done) {
    host_.image_finder().find({image.location}, as_client(), done);
  };
  // A name that is the path of a file with no identity is only a name.
  const bool is_only_a_name =
      !image.is_named_as_one &&
      (co_await await_callback<Found>(loop_.scheduler(), find)).front().storage.identity.empty();
  const auto open = acquires_.find(id);
  if (open == acquires_.end() || may_have_open(image.location)) co_return;
  if (is_only_a_name) co_return void(open->second.awaited.erase(index));
  const Error error{
      ErrorCode::kRefused,
      fmt::format("process {} waits for {} and has it open, which would keep the lease from "
                  "ending on this host: open the image after the grant",
                  peer_->pid(), in_quotes(image.location.path))};
  if (const auto cancel = open->second.undecided.extract(index)) {
    cancel.mapped()();
    --open_leases_;
    queue(id, {index, 0, error});
  } else if (const auto together = std::exchange(open->second.together, {})) {
    together->cancel();
    open_leases_ -= together->leases;
    host_.monitor().decided(error.code, loop_.now() - open->second.asked, together->leases);
    acquires_.erase(open);
    refuse_all(id, image.lease, error);
  }
}

}  // namespace tenure
