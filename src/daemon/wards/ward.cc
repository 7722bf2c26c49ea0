// A ward's offers, releases and end.

#include "daemon/wards/ward.h"

#include <sys/wait.h>

#include <algorithm>

#include "base/countdown.h"
#include "base/words.h"
#include "images/leases.h"
#include "platform/clock.h"
#include "wire/guest_leases.h"

namespace tenure {
namespace {

using Ending = monitor::LeaseLog::Ending;

// A guest that migrates while paused presents them only as its source is killed.
constexpr Duration kOffersOutliveWard = 2s;
// One that has still not opened then becomes a release.
constexpr Duration kUnopenedOffersOutliveWard = 25s;

}  // namespace

Ward::Ward(EventLoop& loop, Host& host, IoThreads& threads, Reservations& reservations,
           std::unique_ptr<Peer> peer, std::function<void()> idle, std::string account)
    : loop_(loop),
      host_(host),
      threads_(threads),
      reservations_(reservations),
      peer_(std::move(peer)),
      idle_(std::move(idle)),
      account_(std::move(account)) {
  if (!account_.empty()) return;
  peer_->on_exit([this] { log_crash(); });
  peer_->on_all_gone([this] { on_gone(); });
}

tl::unexpected<Error> Ward::refuse(const std::string& lease, std::string why) {
  return tl::make_unexpected(Error{.code = ErrorCode::kRefused,
                                   .message = std::move(why),
                                   .lease = lease.substr(0, kMaxLeaseNameBytes)});
}

// An account's list waits its turn, and its holds are never abandoned.
std::vector<Holding> Ward::holdings() const {
  std::vector<Holding> sure;
  for (Holding& holding : all_holdings()) {
    const Lease& lease = leases_.at(holding.name);
    const bool is_tentative = lease.taken_by != 0 && account_.empty();
    holding.offered |= is_tentative && lease.was_offer;
    if (!is_tentative || holding.offered) sure.push_back(std::move(holding));
  }
  return sure;
}

std::vector<Holding> Ward::all_holdings() const {
  std::vector<Holding> holdings;
  holdings.reserve(leases_.size());
  for (const auto& [name, lease] : leases_) {
    if (lease.closing || lease.outdated) continue;
    holdings.push_back(
        {name, lease.generation, lease.shared, lease.offered || lease.is_offering()});
  }
  return holdings;
}

void Ward::note_grant(const AcquireRequest& request, Generation generation, bool clean) {
  Lease& lease = leases_.try_emplace(request.lease, Lease{.first_use = hold_->token}).first->second;
  if (lease.generation == 0 || lease.image_disks != request.image_disks)
    forget_departure("it has gained an image since it prepared to leave");
  if (request.presents > lease.generation && !(clean && hold_->believes_clean_offers) &&
      !hold_->winners.contains(request.lease))
    note_handover(lease);
  lease.generation = generation;
  lease.granted_at = loop_.now();
  lease.awaited_until = kLongAgo;
  lease.image_disks = request.image_disks;
  lease.shared = request.shared;
  lease.offered = false;
  lease.outdated = false;
  // A lease that was held when the call came stays held.
  lease.taken_by = hold_->widened.contains(request.lease) ? 0 : hold_->token;
  lease.was_offer = request.presents != 0;
  // One that is taken back guards what it did.
  if (const Guarded& guarded = hold_->guarded[request.lease];
      guarded.kind != Guarded::Kind::kAnything)
    lease.guarded = guarded;
  note(request.lease);
  follow_device(request.lease, true);
  log_grant(request.lease, false);
}

void Ward::log_grant(const std::string& name, bool resumed) {
  const Lease& lease = leases_.at(name);
  const std::optional<ImageLabel> label = ImageLabel::in(name, lease.guarded.value);
  host_.monitor().leases().began({name, lease.generation, lease.shared, peer_->pid(), peer_->uid(),
                                  resumed, label ? label->describe_lease(name) : ""});
}

void Ward::offer_all(bool stays_listed, Answer answer) {
  for (const Holding& holding : all_holdings()) {
    if (wire::is_guest_lease(holding.name)) host_.lost().keep_listed(holding.name, stays_listed);
    if (!holding.shared && !holding.offered) offer(holding.name);
  }
  open_drained_offers();
  if (departure_) departure_->await_last_write();
  answer({});
}

void Ward::unlist_offers() {
  for (const Holding& holding : all_holdings()) {
    if (holding.offered) host_.lost().keep_listed(holding.name, false);
  }
}

void Ward::open_offer(const std::string& name, bool clean) {
  const Result<Generation> offered = clean ? host_.offer_clean(name) : host_.offer(name, [] {});
  Lease& lease = leases_.at(name);
  lease.offered = offered.has_value();
  lease.offer_after = kNever;
  lease.offered_at = host_now();
  note(name);
  if (gone_) close_offers_.set(host_now());
  if (offered) return host_.monitor().leases().ended(name, peer_->pid(), Ending::kOffered);
  loop_.log(LogLevel::kError, offered.error());
}

void Ward::release(const std::vector<LeaseRequest>& leases, Answer answer) {
  for (const LeaseRequest& lease : leases) {
    if (const auto found = leases_.find(lease.name); found != leases_.end() && found->second.pinned)
      return answer(refuse(lease.name, "it was taken twice, so it stays until the process exits"));
  }
  const auto step_done = after(leases.size() + 1, [answer] { answer({}); });
  for (const LeaseRequest& lease : leases) {
    const auto found = leases_.find(lease.name);
    const bool another_grant = lease.presents != 0 && found != leases_.end() &&
                               found->second.generation != lease.presents && !found->second.closing;
    another_grant ? step_done() : give_up(lease.name, step_done);
  }
  step_done();
}

void Ward::release_now(const std::vector<LeaseRequest>& leases, bool unused, const Answer& answer) {
  const auto step_done = after(leases.size() + 1, [answer] { answer({}); });
  for (const LeaseRequest& lease : leases) {
    const auto found = leases_.find(lease.name);
    if (found == leases_.end()) {
      host_.await_written(lease.name, step_done);
      continue;
    }
    const bool clean = unused || peer_->last_failed_request() < found->second.granted_at;
    release_held(lease.name, clean ? ImageWrites::kEnded : ImageWrites::kAborted, step_done);
  }
  step_done();
}

void Ward::give_up(const std::string& name, const std::function<void()>& done) {
  const auto found = leases_.find(name);
  // A release that is sent again after a restart must not be answered sooner than the first.
  if (found == leases_.end()) return host_.await_written(name, done);
  if (found->second.closing) return found->second.repeats.push_back(done);
  found->second.closing = true;
  found->second.offer_after = kNever;
  note(name);
  if (!has_image(found->second.image_disks)) return close(name, done);
  tasks_.spawn(close_after_writes(name, done));
}

// Closing an offer would free the lease with no drain, so the offer is taken back and released.
void Ward::close(const std::string& name, const std::function<void()>& done) {
  const Lease& lease = leases_.at(name);
  if (!lease.offered) {
    if (!lease.was_taken_back) note_release(name, lease.generation);
    return release_held(name, ImageWrites::kAborted, done);
  }

  const auto decided = [this, name, done, offer = lease.generation](const AcquireResult& result) {
    if (result.outcome == AcquireResult::Outcome::kGranted) {
      note_release(name, offer);
      Lease& own = leases_.at(name);
      own.generation = result.generation;
      if (!writes_device(name, own) && !writes_file(own)) {
        release_held(name, ImageWrites::kAborted, done);
      } else {
        own.offered = false;
        own.was_taken_back = true;
        note(name);
        tasks_.spawn(close_after_writes(name, done));
      }
    } else {
      forget(name);
      const bool taken = result.outcome == AcquireResult::Outcome::kOutdated;
      if (!taken || !host_.close_offer(name, offer, done)) done();
    }
    if (is_idle()) idle_();
  };
  AcquireRequest request{.lease = name,
                         .wait = kWaitForever,
                         .image_disks = lease.image_disks,
                         .presents = lease.generation};
  // That puts its definition back on the list, which is right only for a guest that is to be
  // parked.
  request.takes_back = host_.lost().parks(name);
  host_.acquire(std::move(request), decided);
}

void Ward::release_held(const std::string& name, ImageWrites writes,
                        const std::function<void()>& done) {
  if (!leases_.at(name).offered)
    host_.monitor().leases().ended(name, peer_->pid(),
                                   has_crashed() ? Ending::kAbandoned : Ending::kReleased);
  // A start may take the guest's lease for a moment before QEMU does, as to set up a TPM.
  if (!has_image(leases_.at(name).image_disks) && host_.rescuers().hand_back(name)) {
    forget(name);
    return host_.await_written(name, done);
  }
  if (!leases_.at(name).shared && reservations_.keeps(name))
    return leave_reserved(name, writes, done);
  const Result<> released = host_.release(name, writes, done);
  forget(name);
  if (released) return;
  loop_.log(LogLevel::kError, released.error());
  done();
}

void Ward::leave_reserved(const std::string& name, ImageWrites writes,
                          const std::function<void()>& done) {
  Lease& lease = leases_.at(name);
  lease.closing = true;
  lease.offered = false;
  note(name);
  const auto drained = [this, name] {
    forget(name);
    if (is_idle()) idle_();
  };
  reservations_.take_over(
      {.lease = name, .image_disks = lease.image_disks, .is_alias = lease.guarded.is_alias}, writes,
      drained, host_.monitor().leases().log_release_before(name, done));
}

void Ward::forget(const std::string& name) {
  const Lease lease = std::move(leases_.extract(name).mapped());
  note(name);
  if (writes_device(name, lease) && leases_on(lease.guarded.device).empty())
    devices_.erase(lease.guarded.device);
  for (const auto& done : lease.repeats) host_.await_written(name, done);
}

// QEMU exits with 0 when its guest powers off, and when libvirt stops it.
void Ward::log_crash() {
  if (!has_crashed() || leases_.empty()) return;
  const int status = *peer_->wait_status();
  loop_.scheduler().log(LogLevel::kWarning, "process {} {} {}, with {}", peer_->pid(),
                        WIFSIGNALED(status) ? "was killed by signal" : "failed with status",
                        WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status),
                        counted(leases_.size(), "lease"));
}

void Ward::on_gone() {
  gone_ = true;
  gone_at_ = host_now();
  forget_departure("it has ended");
  for (const auto& [name, generation] : std::exchange(released_, {}))
    host_.notebook().erase(Notebook::Kind::kReleased, key_of(name));
  // An offer that it won now would be lost to its giver.
  if (hold_ && !hold_->presenting.empty()) return end_hold();
  give_up_what_is_due();
}

Time Ward::outlives_ward_until(const Lease& lease) const {
  if (lease.is_offering()) return gone_at_ + kUnopenedOffersOutliveWard + givers_extra();
  return lease.offered ? std::max(gone_at_, lease.offered_at) + kOffersOutliveWard : gone_at_;
}

// An open hold ends with another call.
void Ward::give_up_what_is_due() {
  if (hold_ || host_.expired()) return;
  std::vector<std::string> due;
  Time next = kNever;
  for (const auto& [name, lease] : leases_) {
    if (lease.closing) continue;
    const Time end = outlives_ward_until(lease);
    if (end <= host_now()) {
      due.push_back(name);
    } else {
      next = std::min(next, end);
    }
  }
  close_offers_.set(next);
  for (const std::string& name : due) give_up(name, [] {});
  if (is_idle()) idle_();
}

void Ward::stop() {
  if (leases_.empty() || !account_.empty()) return;
  peer_->kill_all();
  loop_.scheduler().log(LogLevel::kError, "killing process {}, which has {} leases", peer_->pid(),
                        leases_.size());
}

}  // namespace tenure
