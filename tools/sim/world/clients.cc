#include "sim/world/clients.h"

#include <algorithm>
#include <utility>

#include "sim/world/instant_rival.h"

namespace tenure::sim {
namespace {

judge::Outcome outcome_of(const AcquireResult& result) {
  switch (result.outcome) {
    case AcquireResult::Outcome::kGranted:
      return judge::Outcome::kGranted;
    case AcquireResult::Outcome::kBusy:
    case AcquireResult::Outcome::kOutdated:
      return judge::Outcome::kBusy;
    case AcquireResult::Outcome::kTimeout:
      return judge::Outcome::kTimeout;
    case AcquireResult::Outcome::kUnavailable:
    case AcquireResult::Outcome::kRefused:
      break;
  }
  return judge::Outcome::kUnavailable;
}

}  // namespace

std::string Clients::unfinished() const {
  if (!pending_.empty()) return "an acquire of " + pending_.begin()->second.ask.lease;
  return status_calls_ > 0 ? "a status call" : "";
}

Clients::Call Clients::acquire(Ask ask) {
  const Call call = ++last_call_;
  process_.run([this, call, ask = std::move(ask)]() mutable {
    if (shutting_down_) return;
    context_.trace("host {} asks for {}{}, waiting {} s{}", name_.host,
                   ask.shared ? "a share of " : "", ask.lease, to_seconds(ask.wait),
                   ask.presents != 0 ? fmt::format(", presenting {}", ask.presents) : "");
    send_acquire(call, request_for(ask));
    pending_.emplace(call, Pending{std::move(ask), context_.now()});
  });
  return call;
}

AcquireRequest Clients::request_for(const Ask& ask) const {
  AcquireRequest request{.lease = ask.lease,
                         .wait = ask.wait,
                         .presents = ask.presents,
                         .shared = ask.shared,
                         .value = ask.value,
                         .pid = ask.pid,
                         .if_lost = ask.if_lost,
                         .starts_guest = ask.starts_guest,
                         .comes_last = ask.comes_last};
  if (ask.election && !ask.write_every) {
    request.image_disks = DiskSet();
  } else if (ask.former_disks.any()) {
    request.image_disks = ask.former_disks;
  } else if (ask.names_disk) {
    request.image_disks = DiskSet(ask.more_disks).set(context_.image_disk(ask.lease));
  }
  if (ask.pause && ask.presents == 0) {
    request.on_winning = [this, pause = *ask.pause](const std::function<void()>& go_on) {
      context_.reach("sim: a winner pauses");
      daemon_->process().after(pause, go_on);
    };
  }
  return request;
}

void Clients::send_acquire(Call call, const AcquireRequest& request) {
  process_.send(daemon_->process(), [this, call, request] {
    const auto done = [this, call, lease = request.lease](AcquireResult result) {
      requests_.erase(call);
      daemon_->process().send(process_, [=, this] { on_result(call, lease, result); });
    };
    const auto take = [&] { requests_[call] = daemon_->acquire(request, done); };
    expect_answer(call, daemon_->first_clock_read_of(take) + request.wait);
  });
}

void Clients::on_result(Call call, const std::string& lease, const AcquireResult& result) {
  const bool granted = result.outcome == AcquireResult::Outcome::kGranted;
  const auto pending = pending_.extract(call);
  if (!pending) {
    // The answer crossed a cancel.
    if (granted) send_release(lease, result.generation, ImageWrites::kEnded);
    return;
  }
  check_refusal(pending.mapped(), result);
  record(pending.mapped(), result);
  const Ask& ask = pending.mapped().ask;
  if (granted) hold(ask, result.generation);
  if (ask.done) ask.done(result);
}

void Clients::record(const Pending& pending, const AcquireResult& result) {
  const Ask& ask = pending.ask;
  const judge::Outcome outcome = outcome_of(result);
  if (outcome == judge::Outcome::kGranted) {
    context_.trace("host {} is granted {}, generation {}", name_.host, ask.lease,
                   result.generation);
  } else {
    context_.trace("host {} is refused {}: {}: {}", name_.host, ask.lease, judge::name_of(outcome),
                   result.reason);
    if (ask.only_grants) return;
  }
  context_.history.add(judge::ResultRecord{context_.now(), ask.line, pending.asked, name_.host,
                                           name_.boot, ask.lease, outcome, result.generation,
                                           ask.election, result.reason, ask.shared});
}

void Clients::hold(const Ask& ask, Generation generation) {
  const auto other = holdings_.find(ask.lease);
  if (other != holdings_.end() && !(ask.shared && other->second.ask.shared))
    return context_.fail("host {} was granted {} twice at once", name_.host, ask.lease);
  const auto holding = holdings_.emplace(ask.lease, Holding{generation, ask});
  const uint64_t number = holding->second.number = ++holdings_begun_;
  if (context_.rival != nullptr && daemon_->id())
    context_.rival->note_grant(name_, *daemon_->id(), ask, generation);
  if (ask.write_every) {
    Array& array = arrays_[context_.image_disk(ask.lease)];
    const ImageTag tag{ask.lease, generation, ask.shared};
    if (const std::optional<Generation> old = array.straggler_before(tag)) {
      context_.fail(
          "host {} takes {} before its last holder's writes must have ended: one of "
          "generation {} may still land",
          name_.host, ask.lease, *old);
    }
    holding->second.writer =
        &writers_.emplace_back(context_, process_, name_.host, array, tag, *ask.write_every);
  }
  if (ask.hold) process_.after(*ask.hold, [this, number] { finish(number); });
}

Clients::Holdings::iterator Clients::find(uint64_t number) {
  return std::ranges::find(holdings_, number, [](const auto& held) { return held.second.number; });
}

// A holding of the lease that has not begun to end.
Clients::Holding* Clients::active(const std::string& lease) {
  for (auto [held, end] = holdings_.equal_range(lease); held != end; ++held) {
    if (!held->second.ending) return &held->second;
  }
  return nullptr;
}

void Clients::cancel(Call call) {
  process_.run([this, call] {
    const auto pending = pending_.extract(call);
    if (!pending) return;
    context_.trace("host {} cancels its request for {}", name_.host, pending.mapped().ask.lease);
    for (size_t i = 1; i <= pending.mapped().followers; ++i) pending_.erase(call + i);
    process_.send(daemon_->process(), [this, call] {
      if (const auto all = together_.extract(call)) daemon_->together().cancel(all.mapped());
      if (const auto request = requests_.extract(call)) daemon_->node().cancel(request.mapped());
    });
  });
}

void Clients::cancel_all() {
  process_.run([this] {
    while (!pending_.empty()) cancel(pending_.begin()->first);
  });
}

void Clients::release(const std::string& lease) {
  close_offer(lease);
  process_.run([this, lease] {
    const auto [first, last] = holdings_.equal_range(lease);
    for (const auto& [name, holding] : Holdings(first, last)) forgo(holding.number);
  });
}

void Clients::release_all() {
  process_.run([this] {
    while (!offers_.empty()) close_offer(std::string(offers_.begin()->first));
    for (const auto& [lease, holding] : Holdings(holdings_)) forgo(holding.number);
  });
}

void Clients::forgo(uint64_t number) {
  const auto holding = find(number);
  if (holding != holdings_.end() && holding->second.on_offer)
    std::exchange(holding->second.on_offer, {})({});
  finish(number);
}

void Clients::finish(uint64_t number) {
  const auto holding = find(number);
  if (holding == holdings_.end() || std::exchange(holding->second.ending, true)) return;
  if (holding->second.writer == nullptr) return end(number, ImageWrites::kEnded);
  holding->second.writer->finish([this, number](ImageWrites writes) {
    const bool may_be_clean = writes == ImageWrites::kEnded && find(number)->second.is_leaving;
    may_be_clean ? end_when_clean(number, context_.now() + 5s) : end(number, writes);
  });
}

void Clients::crash_holder(const std::string& lease) {
  process_.run([this, lease] {
    const auto holding = holdings_.find(lease);
    if (holding == holdings_.end()) return;
    if (holding->second.writer != nullptr) holding->second.writer->abort();
    end(holding->second.number, ImageWrites::kAborted);
  });
}

void Clients::end(uint64_t number, ImageWrites writes) {
  Holding holding = std::move(holdings_.extract(find(number)).mapped());
  const std::string lease = holding.ask.lease;
  context_.history.add(
      judge::EndedRecord{context_.now(), name_.host, name_.boot, lease, holding.generation});
  if (holding.on_offer && writes == ImageWrites::kEnded) return send_offer(std::move(holding));
  context_.trace("host {} releases {}{}", name_.host, lease,
                 writes == ImageWrites::kAborted ? ", its writes aborted" : "");
  send_release(lease, holding.generation, writes);
  if (holding.on_offer) holding.on_offer({});
  if (holdings_.empty() && on_nothing_held_) std::exchange(on_nothing_held_, {})();
}

void Clients::send_release(const std::string& lease, Generation generation, ImageWrites writes) {
  releasing_.insert(lease);
  const auto act = [this, lease, generation, writes] {
    daemon_->release(lease, writes, [this, lease, generation] {
      releasing_.extract(lease);
      context_.ledger.released.emplace(std::pair(lease, generation), daemon_->process().now());
    });
  };
  tell({.lease = lease, .held = -1, .act = act});
}

void Clients::status(std::vector<std::string> leases,
                     std::function<void(const ClusterStatus&)> done, StatusScope scope) {
  ++status_calls_;
  ask([this, scope, leases = std::move(leases), done = std::move(done)](Call call) {
    const auto report = [this, call, done](ClusterStatus status) {
      answer(call, [this, done, status = std::move(status)] {
        --status_calls_;
        done(status);
      });
    };
    daemon_->node().status(leases, report, scope);
  });
}

void Clients::repair_disk(DiskNumber disk, std::function<void(Result<>)> done, bool vacated) {
  context_.trace("host {} is told to repair disk {}", name_.host, disk);
  const auto repair = vacated ? &Node::repair_vacated_disk : &Node::repair_disk;
  ask([this, disk, repair, done = std::move(done)](Call call) {
    (daemon_->node().*repair)(disk, wanted(call), reply_to(call, done));
  });
}

void Clients::repair_disk_of_same_array(DiskNumber disk, std::function<void(Result<>)> done) {
  repair_disk(disk, [this, disk, done = std::move(done)](const Result<>& repaired) {
    if (repaired || repaired.error().find("--vacated") == std::string::npos) return done(repaired);
    repair_disk(disk, done, true);
  });
}

Wanted Clients::wanted(Call call) const {
  return [this, call] { return call > interrupted_; };
}

std::function<void(Chore<>)> Clients::reply_to(Call call, std::function<void(Result<>)> done) {
  return [this, call, done = std::move(done)](const Chore<>& outcome) {
    answer(call, [=] { done(outcome.map_error(&Setback::reason)); });
  };
}

void Clients::declare_disk_gone(DiskNumber disk, std::function<void(Result<>)> done) {
  context_.trace("host {} is told that disk {} is gone", name_.host, disk);
  ask([this, disk, done = std::move(done)](Call call) {
    daemon_->node().declare_disk_gone(disk, wanted(call), reply_to(call, done));
  });
}

void Clients::remove_disk(DiskNumber disk, bool keep_out, std::function<void(Result<>)> done) {
  context_.trace("host {} is told to vote disk {} out", name_.host, disk);
  ask([this, disk, keep_out, done = std::move(done)](Call call) {
    daemon_->node().remove_disk(disk, keep_out, wanted(call), reply_to(call, done));
  });
}

void Clients::add_disk(DiskNumber disk, std::function<void(Result<>)> done) {
  context_.trace("host {} is told to vote disk {} in", name_.host, disk);
  ask([this, disk, done = std::move(done)](Call call) {
    daemon_->node().add_disk(disk, wanted(call), reply_to(call, done));
  });
}

void Clients::replace_disk(DiskNumber disk, std::string address, bool vacated,
                           std::function<void(Result<>)> done) {
  context_.trace("host {} is told to replace disk {} with {}", name_.host, disk, address);
  ask([=, this, address = std::move(address), done = std::move(done)](Call call) {
    daemon_->node().replace_disk(disk, address, vacated, wanted(call), reply_to(call, done));
  });
}

void Clients::add_disks(DiskSet arrays, std::function<void(Result<>)> done) {
  context_.trace("host {} is told to add disks {}", name_.host, arrays.to_string());
  ask([this, arrays, done = std::move(done)](Call call) {
    std::vector<Disk*> fresh;
    for (const DiskNumber disk : places_in(arrays)) fresh.push_back(&daemon_->connection(disk));
    daemon_->node().add_disks(fresh, wanted(call), reply_to(call, done));
  });
}

void Clients::remove_disks(DiskSet disks, bool vacated, std::function<void(Result<>)> done) {
  context_.trace("host {} is told to remove disks {}", name_.host, disks.to_string());
  ask([this, disks, vacated, done = std::move(done)](Call call) {
    daemon_->node().remove_disks(disks, vacated, wanted(call), reply_to(call, done));
  });
}

void Clients::fence(std::string host, std::function<void(Result<>)> done) {
  context_.trace("host {} is told to fence {}", name_.host, host);
  context_.ordered_to_reset.insert(host);
  ask([this, host = std::move(host), done = std::move(done)](Call call) {
    daemon_->node().fence(host, wanted(call), reply_to(call, done));
  });
}

void Clients::fence_for_certain(std::string host, bool gives_order,
                                std::function<void(Result<>)> done) {
  context_.trace("host {} is told to fence {} for certain", name_.host, host);
  if (gives_order) context_.ordered_to_reset.insert(host);
  ask([=, this](Call call) {
    daemon_->node().fence_for_certain(host, gives_order, wanted(call), reply_to(call, done));
  });
}

void Clients::set_timers(Duration ride_out, std::function<void(Result<>)> done) {
  context_.trace("host {} is told that all must ride out {} s", name_.host, to_seconds(ride_out));
  ask([this, ride_out, done = std::move(done)](Call call) {
    daemon_->node().set_timers(ride_out, wanted(call), reply_to(call, done));
  });
}

void Clients::limit_timers(Duration ride_out, std::function<void(Result<>)> done) {
  context_.trace("host {} is told to limit the timers to {} s", name_.host, to_seconds(ride_out));
  ask([this, ride_out, done = std::move(done)](Call call) {
    daemon_->node().limit_timers(ride_out, wanted(call), reply_to(call, done));
  });
}

void Clients::shut_down(Step ended) {
  process_.run([this, ended = std::move(ended)] {
    if (std::exchange(shutting_down_, true)) return;
    cancel_all();
    release_all();
    if (holdings_.empty()) return ended();
    on_nothing_held_ = ended;
  });
}

void Clients::sever(DiskNumber disk, Duration delay) {
  for (const auto& [lease, holding] : holdings_) {
    if (holding.writer != nullptr) holding.writer->sever(disk, delay);
  }
}

void Clients::kill() {
  process_.kill();
  for (const auto& [lease, holding] : holdings_) {
    if (holding.writer != nullptr) holding.writer->abort();
  }
}

}  // namespace tenure::sim
