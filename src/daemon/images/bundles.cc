#include "daemon/images/bundles.h"

#include <algorithm>
#include <span>
#include <sstream>

#include "base/countdown.h"
#include "daemon/images/ties.h"

namespace tenure {
namespace {

using Kind = Notebook::Kind;

}  // namespace

const std::string& Bundles::first_of(const std::string& name) const {
  const auto found = bundles_.find(name);
  return found != bundles_.end() ? found->second.first : name;
}

std::map<std::string, Generation> Bundles::offers_beside(const std::string& name) const {
  std::map<std::string, Generation> offers;
  if (const auto found = bundles_.find(name); found != bundles_.end()) {
    for (const auto& companion : found->second.companions) {
      if (companion->offered) offers[companion->lease] = companion->generation;
    }
  }
  return offers;
}

bool Bundles::shares_another_image(const std::string& name, const BundlePlan& plan,
                                   size_t index) const {
  const auto found = bundles_.find(name);
  if (found == bundles_.end() || !found->second.shared || found->second.first != name) return false;
  // The identity lease is a name's first companion.
  const std::vector<size_t>& places = plan.bundles[index];
  return places.size() > 1 &&
         plan.parts[places[1]].request.lease != found->second.companions.front()->lease;
}

void Bundles::add(const std::vector<std::string>& names, const BundlePlan& plan, const User& user) {
  std::map<size_t, std::shared_ptr<Companion>> made;  // By place in the plan.
  for (size_t index = 0; index < names.size(); ++index) {
    const std::string& name = names[index];
    const AcquireRequest& first = plan.parts[index].request;
    // Only shares stand beside each other. Anything else that it had of that name was an offer.
    if (const auto old = bundles_.find(name);
        old != bundles_.end() && !(old->second.shared && first.shared))
      end(name, [] {});
    if (first.lease == name && plan.bundles[index].size() == 1) continue;
    Bundle& bundle = bundles_.try_emplace(name, Bundle{first.lease, first.shared}).first->second;
    if (!bundle.places) bundle.places = std::make_shared<Charge>(user, Users::kLeases, kPlaces);
    for (const size_t place : std::span(plan.bundles[index]).subspan(1)) {
      const BundlePlan::Part& part = plan.parts[place];
      std::shared_ptr<Companion>& companion = made[place];
      if (!companion) {
        companion = std::make_shared<Companion>(
            Companion{part.request.lease, part.generation, ++last_number_, part.request.shared});
      }
      const auto has_it = [&](const auto& other) { return other->lease == companion->lease; };
      if (std::ranges::none_of(bundle.companions, has_it)) bundle.companions.push_back(companion);
    }
    // Each further share can bring another alias.
    bundle.places->set(std::max(kPlaces, bundle.companions.size()));
    note(name);
  }
  for (auto& [place, companion] : made) give_up(std::move(companion), [] {});
}

void Bundles::add_plain(const std::string& name) {
  if (const auto old = bundles_.find(name); old != bundles_.end() && !old->second.shared)
    end(name, [] {});
}

Result<> Bundles::release(const std::string& name, Generation generation, ImageWrites writes,
                          std::function<void()> done) {
  const auto found = bundles_.find(name);
  if (found == bundles_.end())
    return host_.release_grant(name, generation, writes, std::move(done));
  for (const auto& companion : found->second.companions)
    companion->aborted |= writes == ImageWrites::kAborted;
  const auto step_done =
      after(2, host_.monitor().leases().log_release_before(name, std::move(done)));
  const Result<> released = host_.release_grant(found->second.first, generation, writes, step_done);
  end_if_unused(name, step_done);
  return released;
}

// Its shares stay held, which keeps a writer of the whole out until the taker has its own.
Result<Generation> Bundles::offer(const std::string& name, std::function<void()> done,
                                  uint32_t user) {
  const auto found = bundles_.find(name);
  if (found == bundles_.end()) return host_.offer(name, std::move(done), user, kTiedToNothing);
  const auto& companions = found->second.companions;
  const auto step_done = after(companions.size() + 1, std::move(done));
  const auto image = std::ranges::find_if(companions, [](const auto& companion) {
    return !companion->shared && companion.use_count() == 1;
  });
  const Tie tie = image != companions.end() ? tie_to_image((*image)->lease) : kTiedToNothing;
  const Result<Generation> offered = host_.offer(found->second.first, step_done, user, tie);
  for (const auto& companion : companions) {
    const bool is_its_own = offered && !companion->shared && companion.use_count() == 1;
    companion->offered = is_its_own && host_.offer(companion->lease, step_done, user,
                                                   tie_to_offer(found->second.first, *offered));
    if (!companion->offered) step_done();
  }
  if (offered && !found->second.shared) {
    found->second.offered = *offered;
    follow_offers();
  }
  offered ? note(name) : end_if_unused(name, [] {});
  return offered;
}

void Bundles::follow_offers() {
  if (!std::exchange(follows_offers_, true)) tasks_.spawn(drop_taken_offers());
}

// The node closes a taken offer by itself. Its client may never do so, and needs the rest no more.
Task<> Bundles::drop_taken_offers() {
  while (follows_offers_) {
    co_await host_.scheduler().sleep(1s);
    follows_offers_ = false;
    for (auto& [name, bundle] : bundles_) {
      if (bundle.offered == 0) continue;
      if (host_.offers(bundle.first, bundle.offered)) {
        follows_offers_ = true;
        continue;
      }
      bundle.offered = 0;
      for (auto& companion : std::exchange(bundle.companions, {}))
        give_up(std::move(companion), [] {});
      note(name);
    }
  }
}

bool Bundles::close_offer(const std::string& name, Generation generation,
                          std::function<void()> done) {
  if (!bundles_.contains(name)) return host_.close_offer(name, generation, std::move(done));
  std::vector<std::string> offered;
  for (const auto& offer : offers_beside(name)) offered.push_back(offer.first);
  const auto step_done =
      after(2, std::bind_front(&Relays::await_end, &host_.relays(), std::move(offered),
                               tie_to_offer(first_of(name), generation), std::move(done)));
  if (!host_.close_offer(first_of(name), generation, step_done))
    host_.await_written(first_of(name), step_done);
  end_if_unused(name, step_done);
  return true;
}

void Bundles::keep_until(const std::string& name, Generation generation, const std::string& what) {
  host_.keep_until(first_of(name), generation, what);
  const auto found = bundles_.find(name);
  if (found == bundles_.end()) return;
  for (const auto& companion : found->second.companions) {
    if (!companion->shared && companion.use_count() == 1)
      host_.keep_until(companion->lease, companion->generation, what);
  }
}

void Bundles::end_if_unused(const std::string& name, std::function<void()> done) {
  if (!in_use_(name)) return end(name, std::move(done));
  note(name);
  done();
}

void Bundles::end(const std::string& name, std::function<void()> done) {
  Bundle bundle = std::move(bundles_.extract(name).mapped());
  note(name);
  const auto step_done =
      after(bundle.companions.size() + 1, [places = bundle.places, done = std::move(done)] {
        places->set(0);
        done();
      });
  for (auto& companion : bundle.companions) give_up(std::move(companion), step_done);
  step_done();
}

void Bundles::give_up(std::shared_ptr<Companion> companion, const std::function<void()>& done) {
  if (companion.use_count() > 1) {
    // Those that still have it must remember that it was aborted.
    for (const auto& [name, bundle] : bundles_) {
      if (companion->aborted && std::ranges::count(bundle.companions, companion) != 0) note(name);
    }
    return done();
  }
  const auto writes = companion->aborted ? ImageWrites::kAborted : ImageWrites::kEnded;
  const bool begun =
      companion->offered
          ? host_.close_offer(companion->lease, companion->generation, done)
          : host_.release_grant(companion->lease, companion->generation, writes, done).has_value();
  if (!begun) done();
}

void Bundles::note(const std::string& name) {
  const auto found = bundles_.find(name);
  if (found == bundles_.end()) return host_.notebook().erase(Kind::kBundle, key_ + name);
  const Bundle& bundle = found->second;
  // A note has no lists, so the companions are lines of text. Their names have no blanks.
  std::string companions;
  for (const auto& each : bundle.companions) {
    companions += fmt::format("{} {} {} {:d} {:d} {:d}\n", each->lease, each->generation,
                              each->number, each->shared, each->offered, each->aborted);
  }
  host_.notebook().put(Kind::kBundle, key_ + name, name, bundle.first, bundle.shared, companions,
                       bundle.offered);
}

void Bundles::restore(Notebook::Note note, const User& user) {
  std::string name;
  std::string companions;
  Bundle bundle{.places = std::make_shared<Charge>(user, Users::kLeases, kPlaces)};
  note.get(name, bundle.first, bundle.shared, companions, bundle.offered);
  follow_offers();
  std::istringstream words(companions);
  for (Companion next; words >> next.lease >> next.generation >> next.number >> next.shared >>
                       next.offered >> next.aborted;) {
    std::shared_ptr<Companion> companion = restored_[next.number].lock();
    if (!companion) {
      restored_[next.number] = companion = std::make_shared<Companion>(next);
      host_.claim({next.lease, next.generation, next.offered});
    }
    companion->aborted |= next.aborted;
    last_number_ = std::max(last_number_, next.number);
    bundle.companions.push_back(std::move(companion));
  }
  bundle.places->set(std::max(kPlaces, bundle.companions.size()));
  bundles_[name] = std::move(bundle);
}

void Bundles::swap(Bundles& other) noexcept {
  bundles_.swap(other.bundles_);
  std::swap(last_number_, other.last_number_);
  follow_offers();
}

}  // namespace tenure
