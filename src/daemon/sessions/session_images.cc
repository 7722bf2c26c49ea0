// A session's leases that stand for images: how it takes them, and reports on them.

#include <algorithm>
#include <set>

#include "base/in_quotes.h"
#include "daemon/sessions/request_checks.h"
#include "daemon/sessions/session.h"
#include "images/image_question.h"
#include "protocol/requests/refusal.h"
#include "wire/translate.h"

namespace tenure {

Session::Locations Session::locations_in(std::vector<wire::Located> images) {
  Locations locations;
  for (auto& [index, location] : images) locations[index] = std::move(location);
  return locations;
}

ImageFinder::Client Session::as_client() const {
  return {peer_->pid(), peer_->user().uid(), peer_->privileged()};
}

Session::Cancel Session::take(std::vector<WantedLease> leases, Duration wait,
                              std::function<void(Taken)> done) {
  const auto places = std::make_shared<Charge>(peer_->user(), Users::kLeases, 0);
  places->set(Bundles::kPlaces * std::ranges::count_if(leases, &WantedLease::has_image));
  size_t kept = 0;
  for (const WantedLease& lease : leases) kept += bytes_to_keep(lease.location);
  const auto bytes = std::make_shared<Charge>(peer_->user(), Users::kBytes, kept);
  BundleTaker::Order order{leases, wait, as_client(), own_offers(leases.front().request)};
  return host_.bundle_taker().take(
      std::move(order), [this, leases = std::move(leases), places, bytes,
                         done = std::move(done)](BundleTaker::Outcome plan) mutable {
        places->set(0);
        bytes->set(0);
        done(std::move(plan).and_then(
            [&](const BundlePlan& held) { return keep(std::move(leases), held); }));
      });
}

// It is refused only if neither is lost.
void Session::forget_with_image(wire::Id id, const std::string& name, const std::string& image) {
  lost_.forget(image, lifetime_.guard([this, id, name](const Answered<>& first) {
    if (ended_) return;
    lost_.forget(name, lifetime_.guard([this, id, first](const Answered<>& second) {
      const auto is_not_lost = [](const Answered<>& answer) {
        return !answer && answer.error().outcome == AcquireResult::Outcome::kOutdated;
      };
      const Answered<>& told =
          is_not_lost(first) || (first && !is_not_lost(second)) ? second : first;
      connection_.send(told ? wire::Done{id} : wire::Done{id, to_error(told.error())});
    }));
  }));
}

Session::Taken Session::keep(std::vector<WantedLease> leases, const BundlePlan& plan) {
  std::vector<std::string> names;
  std::vector<Won> won;
  for (size_t index = 0; index < leases.size(); ++index) {
    const BundlePlan::Part& first = plan.parts[index];
    const std::string& name = names.emplace_back(leases[index].request.lease);
    Result<> clear = check_one_meaning(name, first.request.lease);
    if (bundles_.shares_another_image(name, plan, index))
      clear = failure("this client shares another image by that name");
    if (!clear) {
      for (const BundlePlan::Part& part : plan.parts) {
        if (part.generation != 0)
          (void)host_.release(part.request.lease, ImageWrites::kEnded, [] {});
      }
      return tl::make_unexpected(Together::Refusal{index, refused(clear.error())});
    }
    leases[index].request.image_disks = first.request.image_disks;
    // Nothing shows which of that file system's writes are the holder's.
    const ImageFinder::Found& image = plan.images[index];
    if (image.is_mounted && !first.request.shared)
      leases[index].naming = WantedLease::Naming::kLease;
    leases[index].location = image.location;
    won.push_back({std::move(leases[index]), first.generation, image.is_mounted,
                   !plan.not_writable.contains(index)});
  }
  bundles_.add(names, plan, peer_->user());
  return won;
}

// A release goes by name, so it could end the wrong one.
Result<> Session::check_one_meaning(const std::string& name, const std::string& first) const {
  if (bundles_.first_of(name) == first || !(held_.contains(name) || offered_.contains(name)))
    return {};
  return failure("this client has another image or lease by that name");
}

// Empty unless each lease that it may write under names a block device.
std::vector<BlockDevice> Session::only_images() const {
  std::set<BlockDevice> images;
  for (const auto& [lease, grant] : held_) {
    if (grant.image.serial == 0) return {};
    images.insert(grant.image);
  }
  return {images.begin(), images.end()};
}

void Session::report_on_images(wire::AskStatus request, std::function<void(Status)> done) {
  std::vector<Location> locations(request.leases.size());
  for (auto& [index, location] : request.images) {
    if (index < locations.size()) locations[index] = std::move(location);
  }
  const auto ask = [this, request, locations,
                    done = std::move(done)](const std::vector<ImageFinder::Found>& found) {
    ImageQuestion question;
    for (size_t index = 0; index < found.size(); ++index) {
      const std::string& name = request.leases[index];
      const Storage& storage = found[index].storage;
      if (const std::string& why = found[index].unseen; !why.empty())
        return refuse_if_failed(request.id, failure("{}: {}", in_quotes(name), why));
      if (request.only_images && storage.identity.empty()) {
        return refuse_if_failed(
            request.id,
            failure("{}: {}", in_quotes(name), explain_no_identity(locations[index], storage)));
      }
      question.add(name, request.only_images ? "" : bundles_.first_of(name), storage);
    }
    const auto answer =
        lifetime_.guard([this, id = request.id, locations, question, done](Status status) {
          status = question.answer(std::move(status));
          for (size_t index = 0; index < status.leases.size(); ++index) {
            const Status::Lease& lease = status.leases[index];
            if (locations[index].error != 0 && lease.is_free())
              return refuse_if_failed(
                  id, failure("{}: {}", in_quotes(lease.name), explain_unseen(locations[index])));
          }
          done(std::move(status));
        });
    refuse_if_failed(request.id, host_.status(question.leases(), answer,
                                              {.only_holders = request.only_holders}));
  };
  host_.image_finder().find(std::move(locations), as_client(), lifetime_.guard(ask));
}

}  // namespace tenure
