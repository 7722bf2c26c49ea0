#include "daemon/sessions/session.h"

#include <algorithm>

#include "daemon/sessions/request_checks.h"
#include "wire/commands.h"
#include "wire/translate.h"

namespace tenure {

Session::Session(EventLoop& loop, Host& host, Turns& turns, Wards& wards, Absentees& absentees,
                 UnixSocket socket, std::unique_ptr<Peer> peer, std::function<void()> finished)
    : loop_(loop),
      host_(host),
      turns_(turns),
      wards_(wards),
      absentees_(absentees),
      peer_(std::move(peer)),
      finished_(std::move(finished)),
      connection_(std::move(socket), turns, peer_->user(),
                  {.request = [this](wire::Request& request) { on_request(request); },
                   .sent_by = [this](uid_t uid) { note_sender(uid); },
                   .may_release = [this] { return may_release(); },
                   .ended = [this](const std::string& fault) { on_ended(fault); },
                   .hung_up = [this] { on_hung_up(); }}) {
  peer_->on_exit(lifetime_.guard([this] { on_exit(); }));
}

// An open acquire may yet be granted, and then its Abandon must have been read.
bool Session::may_release() const {
  return !held_.empty() || !acquires_.empty() || (!greeted_ && !absentees_.empty());
}

// A process that drops root gives up root's rights for good. None gains any by changing its user.
void Session::note_sender(uid_t uid) {
  if (!peer_->privileged() || is_privileged(uid)) return;
  peer_->act_as(uid);
  connection_.charge_to(peer_->user());
  if (noted_) note_client();
}

void Session::on_exit() {
  end_all_undecided(cancelled_error());
  if (!held_.empty()) peer_->on_guest_ended(lifetime_.guard([this] { on_guest_ended(); }));
}

// A mount that keeps the leases must not pass for a guest that runs.
void Session::on_guest_ended() {
  if (held_.empty() || host_.expired()) return;
  note_takers(Taker::kEnded);
  for (const auto& [lease, grant] : held_) host_.lost().note_end(bundles_.first_of(lease));
  loop_.scheduler().log(LogLevel::kInfo, "client {} has left nothing but a mount", peer_->pid());
}

void Session::on_hung_up() {
  const auto gone = [this] {
    peer_->on_sockets_closed(old_sockets_, lifetime_.guard([this] { on_holder_gone(); }));
  };
  peer_->on_all_gone(lifetime_.guard(gone));
}

void Session::stop_holder() {
  end_all_undecided(expired_error());
  watches_.end_all(expired_error());
  lost_.end_all(expired_error());
  const auto may_be_written = [](const auto& held) {
    return !held.second.ending || held.second.offspring.is_awaited();
  };
  if (std::ranges::none_of(held_, may_be_written)) return;
  peer_->kill_all();
  loop_.scheduler().log(LogLevel::kError, "killing client {}, which holds {} leases", peer_->pid(),
                        held_.size());
}

void Session::dismiss(const std::string& why) {
  while (!acquires_.empty()) {
    const wire::Id id = acquires_.begin()->first;
    end_undecided(id, {ErrorCode::kUnavailable, why});
    send_decisions(id);
  }
  connection_.dismiss(why, held_.empty() ? std::optional(last_heard_) : std::nullopt);
}

void Session::on_request(wire::Request& request) {
  if (greeted_ == std::holds_alternative<wire::Hello>(request)) {
    return connection_.dismiss("a client must say hello first, and only once");
  }
  last_heard_ = std::max(last_heard_, id_of(request));
  const bool only_for_its_answer = std::holds_alternative<wire::Acquire>(request) ||
                                   std::holds_alternative<wire::AskStatus>(request);
  if (only_for_its_answer && connection_.hung_up()) return;
  if (const Result<> sound = check_request(request); !sound)
    return refuse_if_failed(id_of(request), sound);
  if (!peer_->privileged()) shorten_hints(request);
  if (const wire::Id id = id_of(request); id != 0 && id <= resent_ && runs_at_most_once(request)) {
    return connection_.send(wire::Done{
        id,
        Error{ErrorCode::kUnavailable,
              "the daemon has restarted, and may have done it before that: see `tenure status`"}});
  }
  std::visit([this](auto& message) { handle(message); }, request);
  // The client takes a later answer as proof that this request has been dealt with.
  host_.notebook().commit();
}

void Session::on_ended(const std::string& fault) {
  if (absent_) return;
  ended_ = true;
  end_all_undecided(cancelled_error());
  watches_.end_all(cancelled_error());
  lost_.end_all(cancelled_error());
  lost_.stop_forgetting();
  for (const auto& [lease, offer] : std::exchange(offered_, {})) {
    bundles_.close_offer(lease, offer.generation, with_places(lease, [] {}));
    note_offer(lease);
  }
  if (noted_) note_client();
  if (!fault.empty()) {
    loop_.scheduler().log(LogLevel::kWarning, "dismissed client {}, which keeps its {} leases: {}",
                          peer_->pid(), held_.size(), fault);
  }
  if (held_.empty()) finished_();
}

void Session::on_holder_gone() {
  if (absent_) {
    end_absence();
    on_ended("");
  }
  if (held_.empty() || host_.expired()) return;
  loop_.scheduler().log(LogLevel::kWarning, "client {} ended without releasing {} leases",
                        peer_->pid(), held_.size());
  // They stay held and noted while they wait, so a successor waits too, and the host cannot leave.
  std::vector<Numbered> free;
  std::vector<Numbered> devices;
  for (const auto& [lease, grant] : held_) {
    if (grant.closes_device) {
      if (grant.use->stage == ImageFlags::Stage::kInUse) devices.emplace_back(lease, grant.number);
    } else if (grant.claim) {
      after_other_writers(
          lease, grant, [] {},
          [this, which = Numbered(lease, grant.number)] {
            if (const auto held = find_grant(which.first, which.second); held != held_.end())
              abandon_when_unmounted(held->first, held->second);
          });
    } else {
      free.emplace_back(lease, grant.number);
    }
  }
  const LateWrites::Scope scope{.written = peer_->written_unseen()};
  for (const Numbered& which : devices)
    tasks_.spawn(end_with_device(which, {.scope = scope, .is_abandoned = true}));
  release_abandoned(free);
}

void Session::abandon_when_unmounted(const std::string& lease, const Grant& grant) {
  const auto ended = [this, which = Numbered(lease, grant.number), has_image = grant.has_image] {
    if (!has_image) return release_abandoned({which});
    if (unmounted_.empty()) {
      turns_.add(lifetime_.guard([this] {
        abandon_after_writes(std::exchange(unmounted_, {}),
                             scope_of_all({.written = peer_->written_unseen()}));
      }));
    }
    unmounted_.push_back(which);
  };
  const auto explain = [this, lease, generation = grant.generation](const std::string& cause) {
    bundles_.keep_until(lease, generation, cause);
  };
  peer_->on_unmounted(grant.claim, lifetime_.guard(ended), lifetime_.guard(explain));
}

void Session::abandon_after_writes(const std::vector<Numbered>& grants,
                                   const LateWrites::Scope& scope) {
  if (grants.empty()) return;
  const auto explain = [this, grants](const std::string& cause) {
    for (const auto& [lease, number] : grants) {
      const auto held = find_grant(lease, number);
      if (held != held_.end()) bundles_.keep_until(lease, held->second.generation, cause);
    }
  };
  const auto ended = [this, grants](bool) { release_abandoned(grants); };
  peer_->on_writes_ended(scope, lifetime_.guard(ended), lifetime_.guard(explain));
}

void Session::release_abandoned(const std::vector<Numbered>& grants) {
  if (grants.empty() || held_.empty() || host_.expired()) return;
  for (const auto& [lease, number] : grants) {
    release_unasked(lease, number, ImageWrites::kAborted);
  }
  note_client();
  if (held_.empty()) finished_();
}

void Session::log_end(const std::string& lease, Ending ending) {
  host_.monitor().leases().ended(lease, peer_->pid(), ending);
}

void Session::release_unasked(const std::string& lease, uint64_t number, ImageWrites writes,
                              std::function<void()> done) {
  const std::optional<Grant> grant = take_out(lease, number);
  if (!grant) return;
  log_end(lease, Ending::kAbandoned);
  const Result<> released =
      bundles_.release(lease, grant->generation, writes, with_places(lease, std::move(done)));
  if (!released) loop_.log(LogLevel::kError, released.error());
}

void Session::handle(wire::Hello& hello) {
  greeted_ = true;
  if (hello.version == wire::kVersion) return carry_on(hello);
  connection_.dismiss(fmt::format("the client speaks protocol version {}, and tenured speaks {}",
                                  hello.version, wire::kVersion));
}

void Session::handle(wire::ForProcess& request) {
  if (connection_.hung_up()) return;  // Its sender has given up.
  const auto send = [this](const wire::Reply& reply) {
    host_.notebook().commit();
    connection_.send(reply);
  };
  const auto awaits = [this, alive = lifetime_.watch()] {
    return !alive.expired() && !connection_.hung_up();
  };
  wards_.serve(*peer_, token_, std::move(request), awaits, lifetime_.guard(send));
}

bool Session::refuse_if_expired(wire::Id id) {
  if (host_.expired()) connection_.send(wire::Done{id, expired_error()});
  return host_.expired();
}

void Session::refuse_if_failed(wire::Id id, const Result<>& result) {
  if (!result) connection_.send(wire::Done{id, Error{ErrorCode::kRefused, result.error()}});
}

}  // namespace tenure
