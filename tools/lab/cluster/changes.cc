#include "lab/cluster/changes.h"

namespace tenure::lab {
namespace {

using judge::Action;

constexpr Duration kRestAfterAFailure = 3s;
constexpr int kFencesOfPatience = 10;

}  // namespace

void Changes::add(const judge::Event& event, Done done) {
  const bool is_idle = changes_.empty();
  const Done nothing = [] {};
  for (const judge::DiskNumber disk : event.disks) changes_.push_back({&event, disk, nothing});
  if (event.action != Action::kReplaceDisk) changes_.push_back({&event, 0, nothing});
  if (event.action == Action::kReplaceDisk && event.disks.empty()) return done();
  changes_.back().done = std::move(done);
  if (is_idle) begin();
}

void Changes::begin() {
  began_ = now();
  if (!changes_.empty()) attempt(0);
}

// A new LUN is on the old one's array, and a spare disk's array has no images.
std::vector<std::string> Changes::command() const {
  const auto& [event, disk, done] = changes_.front();
  const judge::DiskNumber spare = cluster_.disks;
  switch (event->action) {
    case Action::kReplaceDisk:
      return {"disk", "replace", std::to_string(disk), arrays_.next_address(disk), "--vacated"};
    case Action::kGrow:
      return {"disk", "add", arrays_.next_address(spare), arrays_.next_address(spare + 1)};
    case Action::kShrink:
      return {"disk", "remove", std::to_string(spare), std::to_string(spare + 1), "--vacated"};
    default:
      return {"timers", "limit", cluster_.profile};
  }
}

void Changes::attempt(judge::HostNumber first) {
  if (stopped_) return;
  if (now() > began_ + kFencesOfPatience * cluster_.timers.fence) return end(false);
  const auto again = [this](judge::HostNumber next) {
    run_at(bench_.io, now() + kRestAfterAFailure, [=, this] { attempt(next % cluster_.hosts); });
  };
  for (judge::HostNumber number = first; number < cluster_.hosts; ++number) {
    Host* host = host_(number);
    if (host == nullptr || !host->joined() || host->frozen()) continue;
    return host->run_tool(command(), [=, this](int code) {
      if (stopped_) return;
      if (code == 0) return end(true);
      bench_.say("{}", exit_error("tenure " + command()[0], code, host->file("tenure.log")).what());
      again(number + 1);
    });
  }
  again(0);
}

void Changes::end(bool succeeded) {
  const Change change = std::move(changes_.front());
  changes_.pop_front();
  const judge::Event& event = *change.event;
  const bool replaces = event.action == Action::kReplaceDisk;
  if (succeeded && replaces) arrays_.note_replaced(change.disk);
  if (!succeeded) bench_.records.write(judge::SkippedRecord{now(), event.line});
  bench_.say("line {} {} {}{} in {:.1f} s", event.line, succeeded ? "has done" : "has given up",
             name_of(event.action), replaces ? fmt::format(" {}", change.disk) : "",
             to_seconds(now() - began_));
  change.done();
  begin();
}

}  // namespace tenure::lab
