#include "sim/world/daemon.h"

#include <ranges>

#include <algorithm>

namespace tenure::sim {

Daemon::Daemon(Context& context, BootName name, Clock clock, std::deque<Array>& arrays,
               Fence& fence, NodeConfig config, Step on_expiry)
    : context_(context),
      name_(name),
      fence_(fence),
      client_(context.random.next()),
      config_(std::move(config)),
      on_expiry_(std::move(on_expiry)),
      runtime_(context, name.host, clock, arrays),
      own_conduct_(context, name.host, clock, runtime_) {}

// A trap may spring as the node is made, and must find this daemon in its place.
void Daemon::start() {
  process().after({}, [this] { make_node(); });
}

void Daemon::start_after(const Daemon& predecessor, Step started) {
  last_member_ = predecessor.last_member_;
  fence_.resume(process(), client_, [this, started](Result<Fence::NotebookFile> file) {
    if (!file) return events().failed(file.error());
    config_.succeeds = *file != nullptr;
    if (config_.succeeds) file_ = *file;
    make_node();
    if (node_->vitals().id != 0) carry_on_for(*last_member_);
    last_member_ = this;
    started();
  });
}

void Daemon::make_node() {
  Notebook::Keeper& keeper = *this;
  Watchdog& watchdog = *this;
  config_.notebook = &notebook_.emplace(keeper, *file_);
  config_.check_sessions = [this](size_t disk, std::function<void(bool)> done) {
    const bool dropped = !context_.sessions.lingers(name_.host, disk);
    process().after(1ms, [dropped, done = std::move(done)] { done(dropped); });
  };
  if (context_.hostility.moves_disks)
    places_ = make_places(context_, name_.host, runtime_, runtime_.connections().size());
  config_.places = places_.get();
  std::vector<Disk*> listed = places_ ? places_->pointers() : runtime_.disks();
  // A host's list stays as it was at the format.
  if (!context_.sides.empty()) {
    listed.resize(context_.sides.front().count());
    config_.disk_at = [this](size_t place) -> Disk& { return connection(place); };
  }
  node_ = std::make_unique<Node>(runtime_.scheduler(), listed, watchdog, config_, events());
  together_.emplace(runtime_.scheduler(), watched_calls());
}

void Daemon::carry_on_for(const Daemon& predecessor) {
  const HostId id = node_->vitals().id;
  context_.trace("host {} resumes with ID {}", name_.host, id);
  conduct_ = predecessor.conduct_;
  conduct_->resumes(runtime_, node_->kept(), predecessor.id_.has_value());
  if (!predecessor.id_) return process().emit([this, id] { note_join(id); });
  if (predecessor.id_ != id) context_.fail("host {} resumes with another ID", name_.host);
  id_ = id;
  joined_at_ = predecessor.joined_at_;
}

void Daemon::keep(std::string_view log, size_t same) {
  process().emit([this, same, rest = std::string(log.substr(same))] {
    file_->resize(same);
    *file_ += rest;
  });
}

void Daemon::note_join(HostId id) {
  context_.trace("host {} joins with ID {}", name_.host, id);
  if (fence_.deadline() == kForever) context_.fail("host {} joined unarmed", name_.host);
  conduct_->joins(id);
  if (places_) context_.clusters_joined.emplace(name_.host, node_->vitals().cluster->origin);
  id_ = id;
  joined_at_ = context_.now();
  context_.history.add(judge::JoinedRecord{joined_at_, name_.host, name_.boot, id});
}

NodeEvents Daemon::events() {
  const auto joined = [this](HostId id) {
    context_.traps.pass(name_.host, Moment::kJoin);
    process().emit([this, id] { note_join(id); });
  };
  const auto resumed = [this](HostId) {
    process().emit([this] {
      context_.history.add(judge::ResumedRecord{context_.now(), name_.host, name_.boot});
    });
  };
  const auto expired = [this] {
    context_.traps.pass(name_.host, Moment::kExpiry);
    member_ = false;
    conduct_->retires();
    process().emit([this] {
      context_.trace("host {} expires", name_.host);
      on_expiry_();
    });
  };
  const auto failed = [this](const std::string& reason) {
    context_.trace("host {} gives up: {}", name_.host, reason);
    fatal_error_ = reason;
  };
  return {.joined = joined, .expired = expired, .failed = failed, .resumed = resumed};
}

Together::NodeCalls Daemon::watched_calls() {
  return {std::bind_front(&Daemon::acquire, this), [this](auto id) { node_->cancel(id); },
          [this](const std::string& lease, ImageWrites writes, Step done) {
            release(lease, writes, std::move(done));
            return Result<>();
          },
          std::bind_front(&LostCalls::confirm, &node_->lost())};
}

Instant Daemon::last_landing() {
  Instant last{};
  for (const Connection& disk : runtime_.connections()) {
    last = std::max(last, disk.last_landing());
  }
  return last;
}

Node::RequestId Daemon::acquire(AcquireRequest request, std::function<void(AcquireResult)> done) {
  context_.traps.pass(name_.host, Moment::kAcquire);
  if (request.presents != 0) conduct_->presents(request);
  auto checked = [this, asked = context_.now(), request, done = std::move(done)](auto result) {
    if (result.outcome == AcquireResult::Outcome::kGranted) {
      commit();
      conduct_->grants(request, result.generation, asked);
      if (result.clean) context_.reach("sim: a clean offer is taken");
      Ledger::Grant& grant = context_.ledger.grants[request.lease][result.generation];
      std::tie(grant.host, grant.boot) = std::pair(name_.host, name_.boot);
      const bool rescues =
          (request.if_lost != 0 && request.if_lost != kAnyGeneration) ||
          (request.starts_guest &&
           std::ranges::count(node_->lost().rescues(), request.lease, &OpenRescue::name) > 0);
      grant.is_rescue = rescues;
      // A daemon that a trap has killed still runs to the end of its step, to no effect.
      if (!rescues && !request.shared && !request.tentative)
        process().emit([this, &grant] { grant.settle(process().now()); });
      context_.traps.pass(name_.host, Moment::kGrant);
    }
    if (result.outcome == AcquireResult::Outcome::kOutdated && request.if_lost == 0)
      conduct_->calls_outdated(request);
    if (request.presents != 0 && result.reason.starts_with("this host's ID has expired"))
      conduct_->presents_too_late(request);
    done(std::move(result));
  };
  return node_->acquire(std::move(request), std::move(checked));
}

// Notes that this host's last grant of the lease begins to end, and has ended when `done` runs.
Step Daemon::noting_end(const std::string& lease, Step done) {
  for (auto& [generation, grant] : std::views::reverse(context_.ledger.grants[lease])) {
    if (grant.host != name_.host || grant.boot != name_.boot) continue;
    grant.is_ending = true;
    return [this, &grant, done = std::move(done)] {
      grant.ended = std::min(grant.ended, process().now());
      done();
    };
  }
  return done;
}

void Daemon::release(const std::string& lease, ImageWrites writes, Step done) {
  context_.traps.pass(name_.host, Moment::kRelease);
  conduct_->releases(lease, writes);
  const Result<> begun = node_->release(lease, writes, noting_end(lease, std::move(done)));
  if (!begun && node_->live()) {
    context_.fail("host {} refused to release {}: {}", name_.host, lease, begun.error());
  }
}

void Daemon::offer(const std::string& lease, bool clean) {
  context_.traps.pass(name_.host, Moment::kRelease);
  conduct_->offers(lease);
  const auto done = [this, lease, generation = context_.ledger.leases[lease].generation] {
    process().emit([=, this] { conduct_->has_offered(lease, generation); });
  };
  const Step ended = noting_end(lease, done);
  const Result<Generation> begun =
      clean ? node_->offer_clean(lease, ended) : node_->offer(lease, ended);
  if (!begun) context_.fail("host {} refused to offer {}: {}", name_.host, lease, begun.error());
}

void Daemon::close_offer(const std::string& lease, Generation generation, const Step& done) {
  context_.traps.pass(name_.host, Moment::kRelease);
  conduct_->closes_offer(lease, generation);
  if (!node_->close_offer(lease, generation, done)) done();
}

Result<> Daemon::leave(Step done) {
  return node_->leave(std::move(done)).map([this] {
    member_ = false;
    conduct_->retires();
  });
}

void Daemon::kill() {
  member_ = false;
  runtime_.kill();
  // The node may be in the middle of a step.
  context_.timeline.after({}, [this] {
    together_.reset();
    node_.reset();
  });
}

void Daemon::arm(Time deadline, const Timers& timers, std::function<void(Result<>)> done) {
  context_.traps.pass(name_.host, Moment::kArm);
  conduct_->arms(deadline, timers);
  const Arming arming{deadline, timers.fence, timers.watchdog_least, timers.watchdog_most};
  process().emit([this, arming, done = std::move(done)] {
    context_.trace("host {} arms its watchdog", name_.host);
    fence_.arm(process(), client_, arming, file_, done);
  });
}

void Daemon::extend(Time deadline, const Timers& timers) {
  conduct_->extends(deadline, timers);
  context_.traps.pass(name_.host, Moment::kExtend);
  fence_.extend(process(), client_, deadline, timers);
}

void Daemon::hasten(std::function<void(Result<Time>)> done) {
  fence_.hasten(process(), client_, [this, done = std::move(done)](Time deadline) {
    conduct_->hastens(deadline);
    done(deadline);
  });
}

std::vector<RequestPtr> Daemon::kept_writes() {
  std::vector<RequestPtr> writes;
  for (const Connection& disk : runtime_.connections())
    std::ranges::copy(disk.kept_writes(), std::back_inserter(writes));
  return writes;
}

// A host that has never joined may write the marks while it is unarmed. The node is asked only if
// that matters, as it reads its clock to answer, which springs traps.
std::optional<SectorNo> Daemon::sector_spared_by_a_disarm() {
  if (id_ || kept_writes().empty()) return std::nullopt;
  const Vitals vitals = node_->vitals();
  if (vitals.id != 0 || !vitals.cluster) return std::nullopt;
  return vitals.cluster->layout.marks();
}

void Daemon::disarm(std::function<void()> done) {
  context_.traps.pass(name_.host, Moment::kDisarm);
  const std::optional<SectorNo> spared = sector_spared_by_a_disarm();
  // A frozen process runs ahead, and may go on to post on the board before this takes effect.
  process().emit([this, spared, sent = conduct_->requests_so_far(), done = std::move(done)] {
    context_.trace("host {} disarms its watchdog", name_.host);
    conduct_->disarms(sent, spared);
    fence_.disarm(process(), client_, done);
  });
}

}  // namespace tenure::sim
