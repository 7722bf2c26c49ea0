#include "sim/world/fence.h"

#include <utility>

namespace tenure::sim {

Fence::Fence(Context& context, HostNumber host, Clock clock, DeviceTraits traits, Step reset)
    : context_(context),
      host_(host),
      clock_(clock),
      device_([this] { return now(); }, traits),
      fire_(context.timeline, std::move(reset)),
      overdue_(context.timeline,
               [this] { context_.fail("host {} still runs after its fence deadline", host_); }),
      wake_(context.timeline, [this] {
        Run& run = runs_.back();
        run.process.run([this, &run] { pump(run); });
      }) {
  runs_.emplace_back(context_.timeline, device_);
}

void Fence::arm(Process& daemon, Feeder::Client client, Arming arming, NotebookFile notebook,
                Answer answer) {
  Run& run = runs_.back();
  const Step lost = [&daemon, answer] {
    daemon.after(1ms, [answer] { answer(failure("the connection to the feeder is lost")); });
  };
  if (!run.process.alive()) return lost();
  run.on_death[client] = lost;
  daemon.send(run.process, [=, this, &daemon, &run] {
    run.feeder.arm(client, arming, now(), [=, this, &daemon, &run](Result<> armed) {
      if (armed && deadline_ != kForever) {
        context_.fail("host {} arms anew while an earlier deadline stands", host_);
      }
      if (armed) promise(clock_.instant_of(arming.deadline));
      if (armed) run.notebook = notebook;
      run.on_death.erase(client);
      run.process.send(daemon, [answer, armed] { answer(armed); });
    });
    pump(run);
  });
}

void Fence::resume(Process& daemon, Feeder::Client client,
                   const std::function<void(Result<NotebookFile>)>& answer) {
  Run& run = runs_.back();
  const Step lost = [&daemon, answer] {
    daemon.after(1ms, [answer] { answer(failure("the connection to the feeder is lost")); });
  };
  if (!run.process.alive()) return lost();
  run.on_death[client] = lost;
  daemon.send(run.process, [=, this, &daemon, &run] {
    run.on_death.erase(client);
    if (!run.feeder.owner()) return run.process.send(daemon, [answer] { answer(nullptr); });
    if (!run.feeder.pass_on(client))
      return daemon.after(5ms, [=, this, &daemon] { resume(daemon, client, answer); });
    run.process.send(daemon, [answer, notebook = run.notebook] { answer(notebook); });
  });
}

void Fence::extend(Process& daemon, Feeder::Client client, Time deadline, const Timers& timers) {
  Run& run = runs_.back();
  daemon.send(run.process, [=, this, &run] {
    if (run.feeder.retime(client, timers.fence, timers.watchdog_most) &&
        run.feeder.extend(client, deadline, now())) {
      promise(std::max(deadline_, clock_.instant_of(deadline)));
    }
    pump(run);
  });
}

void Fence::ping(Process& daemon, Step done) {
  Process& process = feeder();
  daemon.send(process, [&process, &daemon, done = std::move(done)] { process.send(daemon, done); });
}

void Fence::hasten(Process& daemon, Feeder::Client client, std::function<void(Time)> done) {
  Run& run = runs_.back();
  daemon.send(run.process, [=, this, &daemon, &run] {
    run.feeder.hasten(client, [=, this, &daemon, &run](Result<> hastened) {
      if (!hastened) return;
      promise(clock_.instant_of(run.feeder.deadline()));
      run.process.send(daemon, [done, deadline = run.feeder.deadline()] { done(deadline); });
    });
    pump(run);
  });
}

void Fence::disarm(Process& daemon, Feeder::Client client, Step done) {
  Run& run = runs_.back();
  // The daemon's connection ended with the feeder that armed.
  if (deadline_ != kForever && run.feeder.owner() != client) return;
  daemon.send(run.process, [=, this, &daemon, &run] {
    run.feeder.disarm(client, [=, this, &daemon, &run](Result<> disarmed) {
      if (!disarmed) return;
      promise(kForever);
      run.process.send(daemon, done);
    });
    pump(run);
  });
}

void Fence::pump(Run& run) {
  while (run.process.running() && run.feeder.due() <= now()) {
    const Time reading = now();
    context_.traps.pass(host_, Moment::kFeederStep);
    if (run.process.running()) {
      run.feeder.step(reading);
      continue;
    }
    run.process.emit([this, &run, reading] {
      run.feeder.step(reading);
      fire_.set(fires_at());
      pump(run);
    });
  }
  if (!powered_) return;
  fire_.set(fires_at());
  if (run.process.running()) wake_.set(clock_.instant_of(run.feeder.due()));
}

void Fence::promise(Instant deadline) {
  deadline_ = deadline;
  overdue_.set(deadline == kForever ? kForever : deadline + 1us);
}

void Fence::kill_feeder() {
  if (!feeder().alive()) return;
  feeder().kill();
  device_.close();
  fire_.set(fires_at());
  for (const auto& [client, lost] : std::exchange(runs_.back().on_death, {})) lost();
}

void Fence::restart_feeder() {
  if (powered_ && !feeder().alive()) runs_.emplace_back(context_.timeline, device_);
}

void Fence::power_off() {
  powered_ = false;
  feeder().kill();
  fire_.set(kForever);
  overdue_.set(kForever);
}

}  // namespace tenure::sim
