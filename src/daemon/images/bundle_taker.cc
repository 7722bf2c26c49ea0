#include "daemon/images/bundle_taker.h"

#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <set>
#include <span>

#include "daemon/images/ties.h"
#include "images/leases.h"
#include "protocol/requests/patience.h"
#include "protocol/requests/refusal.h"

namespace tenure {
namespace {

using Check = ImageFinder::Check;
using Ending = AcquireResult::Outcome;
using Part = BundlePlan::Part;

constexpr Duration kLongestPause = 250ms;
// A few ballots, even if their claims must ripen.
constexpr Duration kPatienceWithATaker = 15s;
// No longer than it takes a client to open an image after its grant, which nothing can check.
constexpr Duration kImagesAreFreshFor = 100ms;

bool have_the_same_leases(const ImageFinder::Found& one, const ImageFinder::Found& other) {
  return identity_leases(one.storage) == identity_leases(other.storage) &&
         one.storage.wholes == other.storage.wholes && one.location.device == other.location.device;
}

Together::Refusal as_timeout(Together::Refusal refusal) {
  if (refusal.result.outcome == Ending::kBusy) refusal.result.outcome = Ending::kTimeout;
  return refusal;
}

// The generation of `image` that is on offer with the one that `first` presents, or 0 if it came
// without that image.
Answered<Generation> offered_with(const AcquireRequest& first, const LeaseStatus& named,
                                  const LeaseStatus& image) {
  using enum Outcome::Kind;
  const auto refuse = [&](Outcome::Kind kind, const std::optional<Holder>& host) {
    return tl::make_unexpected(explain({kind, host.value_or(Holder())}, first));
  };
  const auto claimant = std::ranges::find(named.claimants, first.presents, &Holder::generation);
  if (claimant != named.claimants.end()) return refuse(kContended, *claimant);
  if (!named.holder || named.holder->generation != first.presents)
    return refuse(kOutdated, named.holder);
  if (!named.tie) return refuse(named.offered ? kOffered : kHeld, named.holder);
  if (named.tie == kTiedToNothing) return 0;

  // On another host, it has been relayed. A presenter of an image may also take it from a giver
  // that had a name too.
  if (image.tie == tie_to_offer(first.lease, first.presents) ||
      (is_identity(first.lease) && named.tie != 0 && image.tie == named.tie))
    return image.holder->generation;
  const bool must_be_offered = named.tie == tie_to_image(image.lease);
  if (image.holder && image.holder->id == named.holder->id) {
    if (!image.tie) return refuse(kHeld, image.holder);
    // A guest's offers have no ties, and are all made at once. A process ID is hidden for a while.
    if (named.tie == 0 && image.tie == 0) {
      if (image.holder->pid == 0 || named.holder->pid == 0) return refuse(kOffered, image.holder);
      return image.holder->pid == named.holder->pid ? image.holder->generation : 0;
    }
  }
  if (!must_be_offered) return 0;
  // That may be a presenter, which may yet relay it.
  if (image.holder && !image.tie) return refuse(kHeld, image.holder);
  if (!image.holder && !image.claimants.empty()) return refuse(kContended, image.claimants.front());
  return refuse(kOutdated, image.holder);
}

}  // namespace

// Until the end, a refusal's index is a place in `plan.parts`.
struct BundleTaker::Call {
  Call(Scheduler& scheduler, Order asked)
      : order(std::move(asked)),
        deadline(scheduler.now() + order.wait),
        gives_up_at(time_to_give_up(scheduler.now(), order.wait)),
        changed(scheduler) {}

  // A call that has waited ends as a timeout, even if no time is left for its last attempt.
  Duration wait_left(Time now) const {
    return order.wait > 0s ? std::max(deadline - now, 1us) : 0us;
  }

  // Each step has one request open. The result is false if the call has been cancelled.
  Task<bool> await_step(std::function<void()> withdrawal) {
    withdraw = std::move(withdrawal);
    co_await changed.until([this] { return !withdraw; });
    co_return !cancelled;
  }
  void end_step() {
    withdraw = {};
    changed.notify();
  }

  Relays::Origin origin_of(size_t place) const {
    const AcquireRequest& first = plan.parts.front().request;
    const auto seen = ties.find(place);
    const bool is_known = seen != ties.end() && seen->second != 0;
    return {first.lease, first.presents,
            is_known ? seen->second : tie_to_offer(first.lease, first.presents), first.user};
  }

  // Whether the client writes under its generation, and others could get at the image by another.
  bool comes_last(size_t place) const {
    if (place >= plan.bundles.size() || plan.bundles[place].size() == 1) return false;
    const AcquireRequest& companion = plan.parts[plan.bundles[place][1]].request;
    return !is_identity(plan.parts[place].request.lease) || !companion.shared;
  }

  // The request for a part that comes last, and is waited for. See AcquireRequest::on_winning.
  struct Claim {
    size_t place = 0;
    Together::RequestId id = 0;
    std::function<void()> go_on;
  };

  Order order;
  Time deadline;
  Time gives_up_at;  // All its steps share this.
  std::optional<Claim> claim;
  Refused claims_refusal;
  BundlePlan plan;
  std::map<size_t, Tie> ties;  // Of the companions' offers.
  std::set<size_t> to_relay;   // Those that it has won, until it has won the first lease too.
  std::function<void()> withdraw;
  size_t releasing = 0;
  bool cancelled = false;
  Signal changed;
};

std::function<void()> BundleTaker::take(Order order, std::function<void(Outcome)> done) {
  const auto call = std::make_shared<Call>(scheduler_, std::move(order));
  tasks_.spawn(serve(call, std::move(done)));
  return [this, call] {
    call->cancelled = true;
    if (call->withdraw) call->withdraw();
    call->end_step();
    give_back_all(call);
  };
}

Task<std::vector<ImageFinder::Found>> BundleTaker::find_images(Shared call) {
  std::vector<Location> locations;
  for (const WantedLease& lease : call->order.leases) locations.push_back(lease.location);
  const auto images = std::make_shared<std::vector<ImageFinder::Found>>();
  const auto found = [call, images](std::vector<ImageFinder::Found> all) {
    *images = std::move(all);
    call->end_step();
  };
  co_await call->await_step(finder_.find(std::move(locations), call->order.client, found));
  co_return *images;
}

// Only their label shows status which leases are one image's. So if a link has been changed, and
// this host still has the image that it led to, the new one goes by where the link leads now.
void BundleTaker::tell_relinked_image_apart(Call& call, size_t index) const {
  const Location& location = call.order.leases[index].location;
  const std::string label = ImageLabel{location.path}.as_value();
  std::vector<AcquireRequest*> labelled;
  for (const size_t place : call.plan.bundles[index]) {
    AcquireRequest& request = call.plan.parts[place].request;
    if (request.value == label) labelled.push_back(&request);
  }
  if (labelled.empty()) return;
  const std::vector<std::string> held = node_.leases_with_value(label);
  const auto is_held = [&](const AcquireRequest* request) {
    return std::ranges::count(held, request->lease) != 0;
  };
  if (held.empty() || std::ranges::any_of(labelled, is_held)) return;

  const uint64_t device = location.device.number;
  const std::string target = location.kind == Location::Kind::kDevice
                                 ? fmt::format("/dev/block/{}:{}", major(device), minor(device))
                                 : location.file;
  if (target.empty()) return;
  for (AcquireRequest* request : labelled) request->value = ImageLabel{target}.as_value();
}

Task<> BundleTaker::serve(Shared call, std::function<void(Outcome)> done) {
  Refused refusal;
  for (std::vector<ImageFinder::Found> images = co_await find_images(call); !call->cancelled;) {
    const Time found = scheduler_.now();
    Outcome plan = plan_bundles(call->order.leases, images, finder_);
    if (!plan) co_return done(std::move(plan));
    call->plan = std::move(*plan);
    for (size_t place = 0; place < call->plan.bundles.size(); ++place) {
      call->plan.parts[place].request.comes_last = call->comes_last(place);
      tell_relinked_image_apart(*call, place);
    }
    for (Part& part : call->plan.parts) part.request.gives_up_at = call->gives_up_at;
    call->ties.clear();
    refusal = co_await agree_on_names(call, images);
    if (!refusal && !call->cancelled) refusal = co_await check_storage(call, Check::kNames);
    if (refusal || call->cancelled) break;
    co_await find_presented_alias(call, images.front().storage.aliases.size());
    // Nothing may follow the win of an offer, so a presenter reads the labels first.
    const bool is_presenter = call->plan.parts.front().request.presents != 0;
    if (!call->cancelled && is_presenter) refusal = co_await check_storage(call, Check::kDevice);
    if (!refusal && !call->cancelled) refusal = co_await take_all(call);
    if (!refusal && !call->cancelled && !is_presenter)
      refusal = co_await check_storage(call, Check::kDevice);
    if (refusal || call->cancelled || scheduler_.now() < found + kImagesAreFreshFor) break;

    // During a wait, a device's number can pass to another drive, and a volume can grow.
    const std::vector<ImageFinder::Found> planned = std::move(images);
    images = co_await find_images(call);
    if (std::ranges::equal(planned, images, have_the_same_leases)) break;
    give_back_all(call);
  }
  if (call->cancelled) co_return;
  if (!refusal) co_return done(std::exchange(call->plan, {}));
  give_back_all(call);
  co_await name_the_image(call, *refusal);
  const Time due = Together::releases_due(scheduler_.now(), call->deadline, call->gives_up_at);
  co_await call->changed.until([&] { return call->releasing == 0; }, due);
  refusal->index = call->plan.parts[refusal->index].wanted_by;
  if (!call->cancelled) done(tl::make_unexpected(std::move(*refusal)));
}

// The node's call cannot be cancelled, so a long wait is made of short ones.
Task<BundleTaker::Refused> BundleTaker::agree_on_names(Shared call,
                                                       std::vector<ImageFinder::Found> images) {
  const auto named = std::ranges::find_if_not(images, &NameSet::empty, &ImageFinder::Found::names);
  while (named != images.end() && !call->cancelled) {
    const auto ask = [&](auto done) { node_.agree_on_names(named->names, 0s, done); };
    auto answer =
        co_await with_deadline(scheduler_, call->gives_up_at,
                               await_callback<std::optional<AcquireResult>>(scheduler_, ask));
    auto refusal = answer.value_or(unavailable(std::string(kNamesNotCompared)));
    if (!refusal) break;
    if (refusal->outcome == Ending::kRefused || scheduler_.now() >= call->deadline)
      co_return Together::Refusal{static_cast<size_t>(named - images.begin()), std::move(*refusal)};
  }
  co_return std::nullopt;
}

Task<BundleTaker::Refused> BundleTaker::check_storage(Shared call, Check check) {
  std::vector<size_t> places;
  std::vector<ImageFinder::Image> images;
  for (size_t place = 0; place < call->order.leases.size(); ++place) {
    const ImageFinder::Found& found = call->plan.images[place];
    if (!finder_.is_needed(check, found, call->order.client)) continue;
    places.push_back(place);
    images.push_back({call->order.leases[place].location, found});
  }
  if (places.empty()) co_return std::nullopt;
  const auto refusal = std::make_shared<Refused>();
  const auto checked = [call, places,
                        refusal](const std::vector<Result<ImageFinder::Checked>>& results) {
    for (size_t next = 0; next < results.size(); ++next) {
      if (results[next] && !results[next]->may_write) call->plan.not_writable.insert(places[next]);
    }
    if (!results.back())
      *refusal = Together::Refusal{places[results.size() - 1], refused(results.back().error())};
    call->end_step();
  };
  co_await call->await_step(finder_.check(check, std::move(images), call->order.client, checked));
  co_return *refusal;
}

// Winning an offer cannot be undone, so offers come last. Of those the identity lease comes first,
// since it decides between presenters that name the image in different ways.
Task<BundleTaker::Refused> BundleTaker::take_all(Shared call) {
  const std::vector<Part>& parts = call->plan.parts;
  Refused refusal = co_await follow_offer(call);
  if (!refusal && !call->cancelled) refusal = co_await take_afresh(call);
  // Nothing may come between the last win and the grant, or a restart there would lose the offer.
  const bool is_presenter = parts.front().request.presents != 0;
  if (!refusal && !call->cancelled && is_presenter) refusal = co_await confirm(call);
  for (size_t place = parts.size(); place-- > 0 && !refusal && !call->cancelled;) {
    if (parts[place].request.presents == 0) continue;
    refusal = co_await (place == 0 ? present(call, place) : present_companion(call, place));
  }
  if (!refusal && !call->cancelled && !is_presenter) refusal = co_await confirm(call);
  co_return refusal;
}

Task<BundleTaker::Refused> BundleTaker::confirm(Shared call) {
  std::vector<std::string> held;
  for (const Part& part : call->plan.parts) {
    if (part.generation != 0) held.push_back(part.request.lease);
  }
  const Answered<> confirmed = co_await await_callback<Answered<>>(
      scheduler_, [&](auto done) { node_.lost().confirm(std::move(held), call->deadline, done); });
  co_return confirmed ? Refused() : Together::Refusal{0, confirmed.error()};
}

// Takes the parts that present nothing. The name of an image comes last: its generation is the one
// that the client writes under, and its grant tells observers of a new leader.
Task<BundleTaker::Refused> BundleTaker::take_afresh(Shared call) {
  const std::vector<Part>& parts = call->plan.parts;
  // An offer is not released before it is taken, so its taker needs no gate.
  const auto presents_alone = [](const Part& part) {
    return part.request.presents != 0 && !part.request.shared && is_identity(part.request.lease);
  };
  const size_t gates = std::ranges::any_of(parts, presents_alone) ? call->plan.gates.size() : 0;
  std::vector<size_t> images;
  std::vector<size_t> names;
  for (size_t place = 0; place < parts.size() - gates; ++place) {
    const AcquireRequest& request = parts[place].request;
    if (request.presents != 0) continue;
    (!is_identity(request.lease) && call->comes_last(place) ? names : images).push_back(place);
  }

  // It keeps nothing through a long wait: a part that it kept would show it as the image's holder,
  // and could be what a presenter needs. So it waits for the one part in its way, and tries the
  // rest.
  for (int waits = 0;; ++waits) {
    Refused refusal = co_await try_each(call, images, names);
    if (!refusal || call->cancelled || call->order.wait == 0s ||
        refusal->result.outcome == Ending::kRefused)
      co_return refusal;
    if (scheduler_.now() >= call->deadline) co_return as_timeout(std::move(*refusal));
    const size_t place = refusal->index;
    // One part after another may just have had a holder, so it is patient only from the third on.
    const Duration patience = waits > 1 ? (waits - 1) * kPatienceWithATaker : kLongestPause;
    if (waits > 0 && co_await outwait_a_taker(call, place, patience)) continue;
    give_back_all(call);
    if (call->cancelled) co_return std::nullopt;
    refusal = co_await await_part(call, place, call->wait_left(scheduler_.now()));
    if (refusal || call->cancelled) co_return refusal;
  }
}

// Calls that have each won another part would swap them for ever, if a win takes long:
//
//     H has part 1, and is refused 2.        R has part 2, and is refused 1.
//     gives 1 back, and waits for 2          gives 2 back, and waits for 1
//
// So all rank the parts alike. H keeps its earlier part for a while, and R gives way. Returns
// whether this call has won the part in that time.
Task<bool> BundleTaker::outwait_a_taker(Shared call, size_t place, Duration patience) {
  const std::vector<Part>& parts = call->plan.parts;
  const auto rank = [&](size_t part) {
    const std::string_view lease = parts[part].request.lease;
    return std::tuple(call->comes_last(part), !is_identity(lease), lease);
  };
  for (size_t other = 0; other < parts.size(); ++other) {
    if (rank(other) >= rank(place) || call->comes_last(other)) give_back(call, other);
  }
  if (std::ranges::none_of(parts, &Part::generation)) co_return false;
  const Duration wait = patience / 2 + scheduler_.random_up_to(patience / 2);
  co_return !co_await await_part(call, place, std::min(call->wait_left(scheduler_.now()), wait)) &&
      !call->cancelled;
}

bool BundleTaker::is_rescue(const Call& call, size_t place) const {
  return node_.lost().is_untaken(call.plan.parts[place].request.lease, 0);
}

// To give a rescue back would end it, so it is taken only once every other part is held.
Task<BundleTaker::Refused> BundleTaker::try_each(Shared call, std::vector<size_t> images,
                                                 std::vector<size_t> names) {
  const auto is_one = [&](size_t place) { return is_rescue(*call, place); };
  std::vector<size_t> other_images = images;
  std::vector<size_t> other_names = names;
  std::erase_if(other_images, is_one);
  std::erase_if(other_names, is_one);
  Refused refusal = co_await take_images(call, other_images);
  if (!refusal && !call->cancelled) refusal = co_await take_together(call, other_names, 0s);
  if (!refusal && !call->cancelled && other_images != images)
    refusal = co_await take_images(call, images);
  if (!refusal && !call->cancelled) refusal = co_await take_together(call, names, 0s);
  co_return refusal;
}

// One that comes last is only claimed, until take_together gets to it.
Task<BundleTaker::Refused> BundleTaker::await_part(Shared call, size_t place, Duration wait) {
  const std::vector<size_t> places{place};
  if (!call->comes_last(place)) co_return co_await take_together(call, places, wait);

  AcquireRequest request = call->plan.parts[place].request;
  request.tentative = true;
  request.on_winning = [call](std::function<void()> go_on) {
    call->claim->go_on = std::move(go_on);
    call->changed.notify();
  };
  const auto decided = [call, place](Together::Outcome outcome) {
    if (outcome) {
      call->plan.parts[place].generation = outcome->front();
    } else if (!call->claim->go_on) {  // Otherwise take_together asks again.
      call->claims_refusal = {place, std::move(outcome.error().result)};
    }
    call->claim.reset();
    call->changed.notify();
  };
  call->claims_refusal.reset();
  call->claim = {place, together_.acquire({std::move(request)}, wait, decided)};
  co_await call->changed.until([&] { return !call->claim || call->claim->go_on; });
  co_return call->claims_refusal;
}

Task<BundleTaker::Refused> BundleTaker::take_together(Shared call, std::vector<size_t> places,
                                                      Duration wait) {
  std::vector<Part>& parts = call->plan.parts;
  if (call->claim && std::ranges::count(places, call->claim->place) != 0) {
    call->claim->go_on();
    co_await call->changed.until([&] { return !call->claim; });
  }
  std::erase_if(places, [&](size_t place) { return parts[place].generation != 0; });
  if (places.empty() || call->cancelled) co_return std::nullopt;
  std::vector<AcquireRequest> requests;
  for (const size_t place : places)
    requests.emplace_back(parts[place].request).tentative =
        place < parts.size() - call->plan.gates.size();
  Refused refusal;
  const auto decided = [&](Together::Outcome outcome) {
    if (!outcome) refusal = {places[outcome.error().index], std::move(outcome.error().result)};
    for (size_t i = 0; outcome && i < places.size(); ++i)
      parts[places[i]].generation = (*outcome)[i];
    call->end_step();
  };
  const auto id = together_.acquire(std::move(requests), wait, decided);
  co_await call->await_step([this, id] { together_.cancel(id); });
  co_return refusal;
}

// Takes those parts, passes the gates, and checks the marks. It holds nothing while it waits for a
// rival's mark to go, since that rival may be waiting for its own.
Task<BundleTaker::Refused> BundleTaker::take_images(Shared call, std::vector<size_t> places) {
  std::vector<size_t> marks;
  std::vector<std::string> rivals;  // Of each of `marks`.
  for (const size_t place : places) {
    const std::string& lease = call->plan.parts[place].request.lease;
    if (!is_mark(lease)) continue;
    std::ranges::copy(rivals_of_mark(lease), std::back_inserter(rivals));
    marks.resize(rivals.size(), place);
  }

  std::vector<size_t> early = places;
  std::erase_if(early,
                [&](size_t place) { return call->comes_last(place) || is_rescue(*call, place); });

  for (int clashes = 0; !places.empty(); ++clashes) {
    const Time began = scheduler_.now();
    Refused refusal = co_await take_together(call, early, 0s);
    if (!refusal) refusal = co_await take_together(call, places, 0s);
    if (refusal || call->cancelled) co_return refusal;
    for (const size_t gate : call->plan.gates) give_back(call, gate);

    // Status never shows a held lease as free. To take each rival would make all the users of a
    // LUN start one by one.
    const std::vector<LeaseStatus> seen = co_await look_at(call, rivals);
    size_t next = 0;
    for (; next < rivals.size() && !call->cancelled; ++next) {
      if (!seen.empty() && seen[next].state == LeaseStatus::State::kFree) continue;
      refusal = co_await pass_through(call, {marks[next]}, rivals[next], 0s);
      if (refusal) break;
    }
    if (!refusal || call->cancelled || call->order.wait == 0s) co_return refusal;
    give_back_all(call);
    if (scheduler_.now() >= call->deadline) co_return refusal;
    // Two calls that keep seeing each other's marks must get further apart than a try takes.
    const Duration pause = kLongestPause + 2 * clashes * (scheduler_.now() - began);
    refusal =
        co_await pass_through(call, {marks[next]}, rivals[next], call->wait_left(scheduler_.now()));
    if (refusal || call->cancelled) co_return refusal;
    co_await scheduler_.sleep(
        std::min(scheduler_.random_up_to(pause), call->wait_left(scheduler_.now())));
    if (call->cancelled) break;
  }
  co_return std::nullopt;
}

// Takes a rival mark alone for a moment, which shows that nobody shares it.
Task<BundleTaker::Refused> BundleTaker::pass_through(Shared call, Together::Refusal mark,
                                                     std::string rival, Duration wait) {
  const auto decided = [&](AcquireResult result) {
    if (result.outcome == Ending::kGranted) (void)node_.release(rival, ImageWrites::kEnded, [] {});
    mark.result = std::move(result);
    call->end_step();
  };
  const auto id = node_.acquire(
      {.lease = rival, .wait = wait, .image_disks = DiskSet(), .gives_up_at = call->gives_up_at},
      decided);
  if (!co_await call->await_step([this, id] { node_.cancel(id); }) ||
      mark.result.outcome == Ending::kGranted)
    co_return std::nullopt;
  co_return mark;
}

// The giver of an image may have its generation from an alias, as one from before an upgrade has.
// That alias then becomes the bundle's first lease.
Task<> BundleTaker::find_presented_alias(Shared call, size_t aliases) {
  std::vector<Part>& parts = call->plan.parts;
  AcquireRequest& first = parts.front().request;
  if (first.presents == 0 || aliases == 0 ||
      call->order.leases.front().naming != WantedLease::Naming::kImage)
    co_return;
  std::vector<std::string> leases;
  for (const Part& part : std::span(parts).first(1 + aliases)) leases.push_back(part.request.lease);
  const std::vector<LeaseStatus> seen = co_await look_at(call, leases);
  const auto presented = std::ranges::find_if(seen, [&](const LeaseStatus& lease) {
    return (lease.holder && lease.holder->generation == first.presents) ||
           std::ranges::count(lease.readers, first.presents, &Holder::generation) != 0;
  });
  if (presented != seen.end()) first.lease.swap(parts[presented - seen.begin()].request.lease);
}

// Works out how a presenter is to ask for the rest of its bundle. It takes from the giver what was
// offered with its generation, and nothing else.
Task<BundleTaker::Refused> BundleTaker::follow_offer(Shared call) {
  std::vector<Part>& parts = call->plan.parts;
  const AcquireRequest& first = parts.front().request;
  if (first.presents == 0) co_return std::nullopt;
  const std::map<std::string, Generation>& own = call->order.own_offers;
  for (Part& part : parts) {
    part.request.takes_back = own.contains(first.lease) && own.contains(part.request.lease);
    if (part.request.takes_back) part.request.presents = own.at(part.request.lease);
    // Another host may have relayed it, and no cordon keeps a giver from its own offer.
    part.request.is_admitted |= part.request.takes_back && &part.request != &first;
  }
  if (parts.size() == 1) co_return std::nullopt;

  const bool presents_rescue = node_.lost().is_untaken(first.lease, first.presents);
  // An offer that has been taken has lost its companions.
  const bool is_own_offer = first.takes_back && node_.offers(first.lease, first.presents);
  if (!first.shared && !is_own_offer && !presents_rescue) {
    if (Refused refusal = co_await find_companions_offers(call)) co_return refusal;
  }
  bool giver_has_image = is_identity(first.lease) || parts[1].request.presents != 0;
  if (!giver_has_image && first.shared) giver_has_image = co_await giver_shares_image(call);
  for (Part& part : parts)
    part.request.overtakes = giver_has_image && part.request.shared && part.request.presents == 0;
  co_return std::nullopt;
}

// It keeps that share until its offer is closed, so no writer can come between.
Task<bool> BundleTaker::giver_shares_image(Shared call) {
  const AcquireRequest& first = call->plan.parts[0].request;
  const std::vector<std::string> both{first.lease, call->plan.parts[1].request.lease};
  const std::vector<LeaseStatus> seen = co_await look_at(call, both);
  co_return !seen.empty() && std::ranges::any_of(seen[0].readers, [&](const Holder& giver) {
    return giver.generation == first.presents &&
           std::ranges::count(seen[1].readers, giver.id, &Holder::id) != 0;
  });
}

// A writer's identity leases are on offer under generations that only the disks tell. One that the
// giver did not have, as when it could not see the image, is taken afresh.
Task<BundleTaker::Refused> BundleTaker::find_companions_offers(Shared call) {
  const std::vector<Part>& parts = call->plan.parts;
  for (size_t place = 1; place < parts.size() - call->plan.gates.size(); ++place) {
    if (parts[place].request.shared) break;
    if (Refused refusal = co_await find_offer(call, place)) co_return refusal;
  }
  co_return std::nullopt;
}

Task<BundleTaker::Refused> BundleTaker::find_offer(Shared call, size_t place) {
  AcquireRequest first = call->plan.parts[0].request;
  first.wait = call->order.wait;
  AcquireRequest& companion = call->plan.parts[place].request;
  const std::vector<std::string> both{first.lease, companion.lease};
  for (Duration pause = 10ms;; pause = std::min(2 * pause, kLongestPause)) {
    const std::vector<LeaseStatus> seen = co_await look_at(call, both);
    Answered<Generation> offered =
        tl::make_unexpected(unavailable("too few disks could be read to find the offer"));
    if (!seen.empty()) offered = offered_with(first, seen[0], seen[1]);
    if (offered) {
      companion.presents = *offered;
      companion.takes_back = first.takes_back;
      call->ties[place] = seen[1].tie.value_or(0);
      co_return std::nullopt;
    }
    if (offered.error().outcome == Ending::kOutdated || call->cancelled ||
        scheduler_.now() >= call->deadline)
      co_return Together::Refusal{0, std::move(offered.error())};
    co_await scheduler_.sleep_until(std::min(scheduler_.now() + pause, call->deadline));
  }
}

// It stops short of the grant, which leaves the offer as it was. Only root's offers can be clean,
// and so be granted with no stop.
Task<bool> BundleTaker::may_present_first(Shared call) {
  const auto has_won = std::make_shared<bool>(false);
  AcquireRequest request = call->plan.parts.front().request;
  request.wait = call->wait_left(scheduler_.now());
  request.on_winning = [call, has_won](const std::function<void()>&) {
    *has_won = true;
    call->end_step();
  };
  const auto id = node_.acquire(request, [call](const AcquireResult&) { call->end_step(); });
  const bool goes_on = co_await call->await_step([this, id] { node_.cancel(id); });
  node_.cancel(id);
  co_return goes_on && *has_won;
}

// Another presenter may have won it, been cut short, and relayed it.
Task<BundleTaker::Refused> BundleTaker::present_companion(Shared call, size_t place) {
  AcquireRequest& companion = call->plan.parts[place].request;
  for (;;) {
    Refused refusal = co_await present(call, place);
    // A relay is in the name of its presenter's user. Only the first lease says who may take it.
    if (refusal && refusal->result.outcome == Ending::kRefused && companion.user != 0 &&
        !companion.takes_back && !call->cancelled && co_await may_present_first(call)) {
      companion.takes_back = true;
      continue;
    }
    if (!refusal || call->cancelled || refusal->result.outcome != Ending::kOutdated)
      co_return refusal;
    const Generation outdated = companion.presents;
    if (Refused missing = co_await find_offer(call, place)) co_return missing;
    if (companion.presents <= outdated || call->cancelled) co_return refusal;
  }
}

Task<BundleTaker::Refused> BundleTaker::present(Shared call, size_t place) {
  Part& part = call->plan.parts[place];
  Refused refusal;
  const auto decided = [&](AcquireResult result) {
    if (result.outcome == Ending::kGranted) {
      part.generation = result.generation;
      note_win(*call, place);
    } else {
      refusal = {place, std::move(result)};
    }
    call->end_step();
  };
  part.request.wait = call->wait_left(scheduler_.now());
  const auto id = node_.acquire(part.request, decided);
  co_await call->await_step([this, id] { node_.cancel(id); });
  co_return refusal;
}

void BundleTaker::note_win(Call& call, size_t place) {
  const std::vector<Part>& parts = call.plan.parts;
  if (place != 0) {
    call.to_relay.insert(place);
    return relays_.note(parts[place].request.lease, parts[place].generation, call.origin_of(place));
  }
  for (const size_t won : std::exchange(call.to_relay, {}))
    relays_.forget(parts[won].request.lease, parts[won].generation);
}

// In the order of `leases`. Empty if the disks cannot be read in time.
Task<std::vector<LeaseStatus>> BundleTaker::look_at(Shared call, std::vector<std::string> leases) {
  if (leases.empty() || call->cancelled) co_return std::vector<LeaseStatus>();
  const auto ask = [&](auto done) { node_.status(std::move(leases), done); };
  std::optional<ClusterStatus> status = co_await with_deadline(
      scheduler_, end_of_last_step(scheduler_.now(), kLongestWait, call->gives_up_at),
      await_callback<ClusterStatus>(scheduler_, ask));
  const bool is_read = status && status->problem.empty() && !call->cancelled;
  co_return is_read ? std::move(status->leases) : std::vector<LeaseStatus>();
}

// The lease in the way has only a hash for a name, so the refusal says what its holder has.
Task<> BundleTaker::name_the_image(Shared call, Together::Refusal& refusal) {
  const Part& part = call->plan.parts[refusal.index];
  std::vector<std::string> lease{part.request.lease};
  // An alias has a generation of its own, which no holder is told. The bundle's first identity
  // lease has the image's.
  for (const size_t place : call->plan.bundles[part.wanted_by]) {
    const std::string& other = call->plan.parts[place].request.lease;
    if (part.request.is_alias && lease.size() == 1 && is_identity(other) && other != lease[0])
      lease.push_back(other);
  }
  AcquireResult& result = refusal.result;
  if (!is_identity(lease[0]) || !result.holder) co_return;
  const bool is_alias = lease.size() > 1;
  // It is 0 if that host has another file by this path.
  const auto show_generation = [&](Generation own) {
    const std::string of_alias =
        fmt::format(", generation {}", std::exchange(result.holder->generation, own));
    if (const size_t at = result.reason.rfind(of_alias); at != std::string::npos)
      result.reason.replace(at, of_alias.size(),
                            own != 0 ? fmt::format(", generation {}", own) : "");
  };
  if (result.holder->shared) {
    lease.erase(lease.begin());
    const std::vector<LeaseStatus> own = co_await look_at(call, lease);
    if (!own.empty()) {
      const auto reader = std::ranges::find(own[0].readers, result.holder->id, &Holder::id);
      show_generation(reader != own[0].readers.end() ? reader->generation : 0);
    }
    result.reason += ", for this image or one that overlaps it";
    co_return;
  }
  const std::vector<LeaseStatus> seen = co_await look_at(call, lease);
  if (seen.empty() || !seen[0].holder || seen[0].holder->generation != result.holder->generation)
    co_return;
  const auto& holder = seen.back().holder;
  const bool has_both =
      holder && holder->id == result.holder->id && seen.back().value == seen[0].value;
  if (is_alias) show_generation(has_both ? holder->generation : 0);
  if (const auto label = ImageLabel::in(lease[0], seen[0].value))
    result.reason += ", for " + label->describe();
}

void BundleTaker::give_back(const Shared& call, size_t place) {
  Part& part = call->plan.parts[place];
  if (call->claim && call->claim->place == place)
    together_.cancel(std::exchange(call->claim, {})->id);
  const Generation held = std::exchange(part.generation, 0);
  if (held == 0) return;
  if (call->to_relay.erase(place) != 0)
    return relays_.relay(part.request.lease, held, call->origin_of(place));
  const auto released = [call] {
    if (--call->releasing == 0) call->changed.notify();
  };
  if (node_.release(part.request.lease, ImageWrites::kEnded, released)) ++call->releasing;
}

void BundleTaker::give_back_all(const Shared& call) {
  for (size_t place = 0; place < call->plan.parts.size(); ++place) give_back(call, place);
}

}  // namespace tenure
