#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>

#include "base/result.h"
#include "base/time.h"
#include "watchdog/devices/device.h"

namespace tenure {

// What one incarnation asks of the feeder.
struct Arming {
  Time deadline;
  Duration fence;  // No deadline is ever further ahead than this.
  Seconds least;   // The range of timeouts to ask the device for.
  Seconds most;
  Duration renew{};  // The interval at which the deadline will be extended.
};

// Feeds a device so that it fires by the deadline, even if the feeder freezes or dies between any
// two steps. Every `now` is a reading of the host's clock, taken since the last call returned.
class Feeder {
 public:
  // Names a connection. Never reuse one.
  using Client = uint64_t;
  // Runs from step(), or at once if the request is refused or there is nothing to do.
  using Done = std::function<void(Result<>)>;

  static constexpr Duration kInterval = 500ms;
  static constexpr std::string_view kNoRenewal = "no renewal came in time";

  explicit Feeder(Device& device) : device_(device) {}

  // Success means that the device fires by the deadline. It is refused while the device runs,
  // whichever feeder started it.
  void arm(Client client, const Arming& arming, Time now, Done done);
  // Only the client that armed may do these.
  Result<> extend(Client client, Time deadline, Time now);
  // Replaces Arming::fence and Arming::most.
  Result<> retime(Client client, Duration fence, Seconds most);
  // Brings the deadline as near as the device allows, for good. deadline() has it once that is
  // done.
  void hasten(Client client, Done done);
  void disarm(Client client, Done done);
  // Gives those rights to another client, and changes no deadline. The owner must have ended.
  Result<> pass_on(Client successor);

  // When step() is next wanted: kLongAgo for at once, kNever while there is nothing to do.
  // It can change with any other call.
  Time due() const { return due_; }
  // Either uses the clock or makes one call to the device, never both.
  void step(Time now);

  // Set from the start of arm() to the end of disarm().
  std::optional<Client> owner() const { return owner_; }
  Time deadline() const { return arming_.deadline; }
  // The least time from a feed to the reset, once it has armed.
  Duration shortest_reset() const;
  // Whether the device should have fired by now, and the deadline is about to pass.
  bool overdue(Time now) const { return promised_ && now >= arming_.deadline - kLeastTimeout; }
  // Why the last feed was not made or failed. Empty if it worked.
  const std::string& trouble() const { return trouble_; }

 private:
  // The rule leaves one timeout between the reset and the deadline, for as long as we live.
  static constexpr Seconds kLeastTimeout = 1s;

  enum class Step { kInspect, kOpen, kSurvey, kCheck, kFeed, kRecord, kStop };

  void inspect();
  void open();
  void survey();
  void check(Time now);
  void feed();
  void record(Time now);
  void confirm_haste();
  void stop();

  std::optional<Seconds> longest_timeout(Time now) const;
  Time next_check(Time now) const;
  void go_to(Step step, Time when = kLongAgo);
  void give_up(std::string reason);
  void finish(Result<> result);

  Device& device_;
  std::optional<Client> owner_;
  Arming arming_{};
  Done done_;
  Result<> outcome_;  // For done_, once the device has stopped.
  std::string trouble_;

  Step step_ = Step::kInspect;
  Time due_ = kNever;
  bool promised_ = false;
  bool hastened_ = false;
  Done on_hastened_;
  Time fires_by_ = kNever;
  Seconds timeout_{};  // The device's current one.
  Seconds chosen_{};   // For the next feed.
  Seconds surveyed_{};
  // For each timeout that the device offers, the request that yields it. Empty if it is fixed.
  std::map<Seconds, Seconds> requests_;
};

}  // namespace tenure
