#include "sim/seed/guests.h"

#include "sim/world/lost_audit.h"

namespace tenure::sim {
namespace {

constexpr size_t kMostGuests = 12;

// Up to four sectors that do not compress.
std::string body_of(const std::string& name, int32_t number) {
  Random random(number);
  std::string body = name;
  for (uint32_t left = random.below(2000); left > 0; --left)
    body += static_cast<char>(random.below(256));
  return body;
}

}  // namespace

Guests::Guests(World& world) : world_(world), pace_(random_.any_scale(fence_ / 100, fence_ / 20)) {}

void Guests::act_later() {
  context_.timeline.after(random_.up_to(2 * pace_), [this] {
    if (stopped_) return;
    act_later();
    Boot* boot = world_.boot(random_.below(world_.setup().hosts));
    const std::string name = fmt::format("guest-{}", random_.below(kMostGuests));
    Act act =
        random_.chance(0.9) ? &Guests::rescue : random_.pick({&Guests::take, &Guests::forget});
    if (Boot* holder = holder_of(name); holder != nullptr && random_.chance(0.7)) {
      boot = holder;
      act = random_.pick({&Guests::change, &Guests::change, &Guests::change, &Guests::settle,
                          &Guests::release, &Guests::pause});
    } else if (holder == nullptr && !guests_[name].should_run && random_.chance(0.7)) {
      act = &Guests::take;
    }
    if (boot != nullptr && boot->member()) (this->*act)(*boot, name);
  });
}

Boot* Guests::holder_of(const std::string& name) {
  for (const HostNumber host : guests_[name].is_ending ? Hosts() : world_.hosts_up()) {
    Boot* boot = world_.boot(host);
    if (boot->clients().holdings().contains(name)) return boot;
  }
  return nullptr;
}

// Some are started as libvirt's are.
void Guests::take(Boot& boot, const std::string& name) {
  acquire(boot, {.lease = name,
                 .wait = random_.pick({0, 1}) * random_.up_to(2 * fence_),
                 .starts_guest = name.back() % 3 == 0});
}

// A request that is refused may have written its receipt first.
void Guests::acquire(Boot& boot, Ask ask) {
  Guest& guest = guests_[ask.lease];
  const bool intrudes = ask.if_lost == 0 && ask.presents == 0;
  if (intrudes) ++guest.intruders;
  const size_t place = guest.changes.size() - 1;
  if (ask.presents != 0) ++guest.changes[place].takers;
  ask.done = [this, &boot, &guest, ask, intrudes, place](const AcquireResult& result) {
    if (ask.presents != 0) --guest.changes[place].takers;
    if (intrudes && !ask.starts_guest && result.outcome == AcquireResult::Outcome::kUnavailable)
      note_trial(boot, ask.lease);
    const bool is_rescue = result.outcome == AcquireResult::Outcome::kGranted &&
                           context_.ledger.grants[ask.lease][result.generation].is_rescue;
    if (intrudes) --guest.intruders;
    if (intrudes && !is_rescue) guest.should_run = false;
    if (result.outcome == AcquireResult::Outcome::kGranted)
      note_grant(boot, ask, result.generation);
  };
  const Clients::Call call = boot.clients().acquire(ask);
  if (ask.if_lost == 0 || random_.chance(0.9)) return;
  context_.timeline.after(random_.up_to(20 * world_.setup().speed.latency),
                          [&boot, call] { boot.clients().cancel(call); });
}

void Guests::note_grant(Boot& boot, const Ask& ask, Generation generation) {
  Guest& guest = guests_[ask.lease];
  // A release that its host died writing may come to light after a rescue has failed.
  if (guest.should_run && was_stopped(ask.lease)) guest.should_run = false;
  guest.last = generation;
  guest.is_on_trial = ask.if_lost != 0 || context_.ledger.grants[ask.lease][generation].is_rescue;
  guest.is_changing = guest.is_ending = false;
  // A take-back keeps the definition, unless the daemon dies at once.
  if (!guest.is_on_trial)
    guest.changes.push_back({Defined::kNone, ask.presents == 0 ? context_.now() : kForever});
  context_.timeline.after(random_.any_scale(10us, fence_ / 10), [=, this, &boot, &guest] {
    if (stopped_ || holder_of(ask.lease) != &boot || guest.last != generation) return;
    if (guest.is_on_trial) read_definition(boot, ask.lease, generation);
    const Act next = guest.is_on_trial
                         ? random_.pick({&Guests::change, &Guests::settle, &Guests::release})
                         : &Guests::change;
    if (ask.presents == 0) (this->*next)(boot, ask.lease);
  });
}

void Guests::forget(Boot& boot, const std::string& name) {
  Guest& guest = guests_[name];
  ++guest.intruders;
  const auto done = [this, &boot, &guest, name](const AcquireResult& result) {
    using enum AcquireResult::Outcome;
    if (result.outcome == kGranted || result.outcome == kUnavailable) note_trial(boot, name);
    --guest.intruders;
    guest.should_run = false;
  };
  boot.clients().acquire(
      {.lease = name, .hold = 0s, .election = true, .if_lost = kAnyGeneration, .done = done});
}

void Guests::note_trial(Boot& boot, const std::string& name) {
  std::vector<Change>& changes = guests_[name].changes;
  if (changes.empty()) return;
  const std::pair trier(boot.host(), boot.number());
  changes.back().triers.insert(trier);
  // No rescue has that generation, so this only waits until the host has taken back any trial.
  boot.clients().call_lost<void>(
      [name](LostCalls& calls, auto answer) { calls.give_back(name, 1, answer); },
      [&changes, trier, place = changes.size() - 1](const Answered<>& done) {
        if (done) changes[place].triers.extract(trier);
      });
}

bool Guests::may_have_ended(const Change& change) {
  const auto has_died = [this](const auto& trier) {
    const Boot* boot = world_.boot(trier.first);
    return boot == nullptr || boot->number() != trier.second;
  };
  return change.takers > 0 || std::ranges::any_of(change.triers, has_died);
}

// It must be that of a change which no later one had replaced when it was asked for.
void Guests::check(const std::string& name, Instant asked, Defined defined, int32_t number) {
  // A grant can be listed although its client never heard of it.
  if (defined == Defined::kNone && guests_[name].intruders > 0) return;
  const std::vector<Change>& changes = guests_[name].changes;
  for (auto place = std::ssize(changes) - 1; place >= 0; --place) {
    if (changes[place].defined == defined && (defined != Defined::kReady || number == place))
      return;
    if (defined == Defined::kNone && may_have_ended(changes[place])) return;
    if (changes[place].confirmed < asked) break;
  }
  context_.fail("{} has a stale definition: {}, number {}", name, static_cast<int>(defined),
                number);
}

void Guests::read_definition(Boot& boot, const std::string& name, Generation generation) {
  boot.clients().call_lost<Definition>(
      [=](LostCalls& calls, auto answer) { calls.definition(name, generation, answer); },
      [this, name, asked = context_.now()](const Answered<Definition>& found) {
        if (!found) return;
        context_.reach("sim: a rescuer reads a definition");
        check(name, asked, Defined::kReady, found->guest.priority);
        if (found->body != body_of(name, found->guest.priority))
          context_.fail("{} has a torn definition", name);
      });
}

void Guests::rescue(Boot& boot, const std::string& /*name*/) {
  list_lost(world_, boot, [this, asked = context_.now()](const Answered<LostList>& list) {
    for (const LostLease& lease : list.value_or(LostList()).leases) {
      check(lease.name, asked, lease.defined, lease.guest.priority);
      // Rescuers race, and some act on a list that has long been out of date.
      for (uint32_t left = random_.pick({0, 0, 1, 3}); left > 0; --left) {
        context_.timeline.after(random_.any_scale(10us, fence_), [this, lease] {
          Boot* rescuer = world_.boot(random_.below(world_.setup().hosts));
          if (stopped_ || rescuer == nullptr) return;
          acquire(*rescuer, {.lease = lease.name, .wait = fence_, .if_lost = lease.generation});
        });
      }
    }
  });
}

void Guests::change(Boot& boot, const std::string& name) {
  using enum Defined;
  Guest& guest = guests_[name];
  if (std::exchange(guest.is_changing, true)) return;
  guest.is_on_trial = false;
  const auto number = static_cast<int32_t>(guest.changes.size());
  const Defined defined = random_.pick({kReady, kReady, kReady, kReady, kChanging, kNone});
  guest.changes.push_back({defined});
  context_.trace("host {} makes change {} to {}", boot.host(), number, name);
  const Generation generation = guest.last;
  const auto call = [=](LostCalls& calls, auto answer) {
    if (defined != kReady) return calls.mark(name, generation, defined, answer);
    calls.define(name, generation, {{.priority = number}, body_of(name, number)}, answer);
  };
  boot.clients().call_lost<void>(call, [=, this, &guest](const Answered<>& done) {
    if (guest.last == generation) guest.is_changing = false;
    if (!done) return;
    context_.trace("change {} to {} is confirmed", number, name);
    guest.changes[number].confirmed = context_.now();
    context_.ledger.grants[name][generation].settle(context_.now());
    if (guest.last == generation && !guest.is_ending) guest.should_run = true;
  });
}

// A definition that cannot be read just then is left as changing.
void Guests::settle(Boot& boot, const std::string& name) {
  Guest& guest = guests_[name];
  if (!guest.is_on_trial || std::exchange(guest.is_changing, true)) return;
  guest.is_on_trial = false;
  guest.changes.push_back({Defined::kChanging});
  context_.trace("host {} settles {}", boot.host(), name);
  const Generation generation = guest.last;
  boot.clients().call_lost<void>(
      [=](LostCalls& calls, auto answer) { calls.settle(name, generation, answer); },
      [=, this, &guest](const Answered<>& done) {
        if (guest.last == generation) guest.is_changing = false;
        if (done) context_.ledger.grants[name][generation].settle(context_.now());
      });
}

void Guests::release(Boot& boot, const std::string& name) {
  guests_[name].is_ending = true;
  random_.chance(0.5) ? boot.clients().release(name) : boot.clients().crash_holder(name);
}

// It is offered, and then taken back or moved.
void Guests::pause(Boot& boot, const std::string& name) {
  Guest& guest = guests_[name];
  if (std::exchange(guest.is_on_trial, false)) guest.changes.push_back({Defined::kChanging});
  guest.is_ending = true;
  guest.should_run = false;
  boot.clients().offer(name, [this, &boot](const std::optional<Ask>& taker) {
    if (!taker) return;
    context_.timeline.after(random_.any_scale(10us, fence_ / 4), [this, &boot, ask = *taker] {
      Boot* next = random_.chance(0.5) ? &boot : world_.boot(random_.below(world_.setup().hosts));
      if (next != nullptr && !stopped_)
        acquire(*next, {.lease = ask.lease, .wait = fence_ / 4, .presents = ask.presents});
    });
  });
}

bool Guests::was_stopped(const std::string& name) {
  const Guest& guest = guests_[name];
  return context_.ledger.grants[name][guest.last].is_ending && !guest.is_on_trial;
}

std::string Guests::forgotten() {
  const Hosts members = world_.members();
  if (members.empty()) return "no host has joined";
  const auto answer = std::make_shared<std::optional<Answered<LostList>>>();
  list_lost(world_, *world_.boot(random_.pick(members)), [answer](auto list) { *answer = list; });
  if (!world_.run_until([&] { return answer->has_value(); }, 1min)) return "a list has not come";
  if (!**answer) return "the list fails: " + (*answer)->error().reason;
  for (const auto& [name, guest] : guests_) {
    if (guest.should_run && guest.intruders == 0 && !was_stopped(name) &&
        holder_of(name) == nullptr &&
        std::ranges::count((**answer)->leases, name, &LostLease::name) == 0)
      return name + " is neither held nor listed as lost";
  }
  return "";
}

}  // namespace tenure::sim
