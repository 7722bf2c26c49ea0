#include "lab/client/holdings.h"

#include <algorithm>

#include "lab/os/clock.h"

namespace tenure::lab {

Holdings::Holdings(asio::io_context& io, Identity identity,
                   const std::vector<std::string>& image_uris, RecordFile& records,
                   std::function<void(std::vector<std::string>)> release,
                   std::function<void(const Order&)> offer)
    : io_(io),
      identity_(identity),
      records_(records),
      release_(std::move(release)),
      offer_(std::move(offer)) {
  for (const std::string& uri : image_uris) disks_.push_back(open_images(io, uri));
}

void Holdings::begin(std::vector<Grant> grants, const Order& order) {
  const Duration granted = now();
  Batch batch;
  for (Grant& grant : grants) {
    batch.push_back(std::make_shared<Holding>(
        Holding{std::move(grant), order.hold, order.write_every, order.shared}));
    // A name may be here twice. Unless both are shares, that is the checker's to find.
    held_.emplace(batch.back()->grant.lease, batch.back());
  }
  if (order.write_every) keep_writing(batch, granted, *order.write_every);
  if (order.hold) run_at(io_, granted + *order.hold, [this, batch] { end(batch); });
}

void Holdings::keep_writing(Batch batch, Duration due, Duration every) {
  std::erase_if(batch, [](const auto& holding) { return holding->ending; });
  if (batch.empty()) return;
  for (const auto& holding : batch) write(holding);
  // A client that was frozen does not make up the writes that it missed.
  const Duration next = due + every * ((now() - due) / every + 1);
  run_at(io_, next, [=, this, batch = std::move(batch)]() mutable {
    keep_writing(std::move(batch), next, every);
  });
}

void Holdings::write(const std::shared_ptr<Holding>& holding) {
  const auto& [lease, generation] = holding->grant;
  ++holding->open_writes;
  disks_[judge::image_disk(lease, disks_.size())](
      disk::encode_image_sector(lease, generation).value(), [this, holding] {
        if (--holding->open_writes == 0 && holding->ending) let_go({holding});
      });
}

void Holdings::end(const std::vector<std::string>& leases) {
  Batch batch;
  for (const std::string& lease : leases) {
    for (auto [held, last] = held_.equal_range(lease); held != last; ++held)
      batch.push_back(held->second);
  }
  for (const auto& holding : batch) holding->handover.reset();
  end(batch);
}

void Holdings::end_all() {
  Batch batch;
  for (const auto& [lease, holding] : held_) batch.push_back(holding);
  for (const auto& holding : batch) holding->handover.reset();
  end(batch);
}

std::vector<std::string> Holdings::hand_over(Order order) {
  const std::vector<std::string> leases = std::exchange(order.leases, {});
  order.kind = Order::Kind::kPresent;
  const auto handover = std::make_shared<const Order>(std::move(order));
  std::vector<std::string> not_held;
  Batch batch;
  for (const std::string& lease : leases) {
    const auto [first, last] = held_.equal_range(lease);
    const auto found = std::find_if(first, last, [](const auto& h) { return !h.second->ending; });
    if (found == last ||
        std::any_of(first, last, [](const auto& h) { return h.second->handover; })) {
      not_held.push_back(lease);
    } else {
      batch.emplace_back(found->second)->handover = handover;
    }
  }
  end(batch);
  return not_held;
}

void Holdings::end(const Batch& batch) {
  Batch quiet;
  for (const auto& holding : batch) {
    const bool was_ending = std::exchange(holding->ending, true);
    if (!was_ending && holding->open_writes == 0) quiet.push_back(holding);
  }
  if (!quiet.empty()) let_go(quiet);
}

void Holdings::let_go(const Batch& batch) {
  std::vector<std::string> leases;
  std::vector<Order> offers;
  for (const auto& holding : batch) {
    const auto& [lease, generation] = holding->grant;
    records_.add(judge::EndedRecord{now(), identity_.host, identity_.boot, lease, generation});
    if (holding->handover) {
      add_offer(*holding, offers);
    } else {
      leases.push_back(lease);
    }
    auto entry = held_.equal_range(lease).first;
    while (entry->second != holding) ++entry;
    held_.erase(entry);
  }
  records_.flush();
  for (const Order& order : offers) offer_(order);
  if (!leases.empty()) release_(std::move(leases));
}

// Leases go in one order if they are held and written alike.
void Holdings::add_offer(const Holding& holding, std::vector<Order>& offers) {
  if (offers.empty() || offers.back().hold != holding.hold ||
      offers.back().write_every != holding.write_every || offers.back().shared != holding.shared) {
    offers.push_back(*holding.handover);
    offers.back().hold = holding.hold;
    offers.back().write_every = holding.write_every;
    offers.back().shared = holding.shared;
  }
  offers.back().leases.push_back(holding.grant.lease);
  offers.back().generations.push_back(holding.grant.generation);
}

}  // namespace tenure::lab
