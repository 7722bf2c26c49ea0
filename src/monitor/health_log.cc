#include "monitor/health_log.h"

#include <fmt/ranges.h>

#include "wire/translate.h"

namespace tenure::monitor {
namespace {

using State = DiskStatus::State;

constexpr Duration kWarnEvery = 5s;

std::string condition_of(const Vitals::Disk& disk) {
  if (disk.status.state != State::kOk)
    return fmt::format("is {}: {}", name_of(disk.status.state), disk.status.detail);
  if (!disk.writable) return "takes no write until a failed one has drained";
  if (disk.delay > 100ms) return fmt::format("is slow: {:.1f} s or more", to_seconds(disk.delay));
  return "is ok";
}

std::string conditions_of(const Vitals& vitals) {
  std::string text;
  for (size_t place = 0; place < vitals.disks.size(); ++place) {
    if (vitals.places[place])
      text += fmt::format("; disk {} {}", place, condition_of(vitals.disks[place]));
  }
  return text;
}

}  // namespace

void HealthLog::look(const Vitals& vitals, Duration overslept) {
  if (overslept >= kLate) {
    scheduler_.log(LogLevel::kWarning,
                   "stalled: this daemon did not run for at least {:.1f} s. It was stopped, or the "
                   "host was frozen or overloaded",
                   to_seconds(overslept));
    // Answers have been waiting too, so the disks would seem silent.
    return;
  }
  log_disks(vitals);
  if (vitals.renewed) log_overdue(vitals);
}

void HealthLog::log_disks(const Vitals& vitals) {
  // Each starts out unverified, which is no news.
  logged_.resize(vitals.disks.size(), State::kUnverified);
  for (size_t place = 0; place < logged_.size(); ++place) {
    const DiskStatus& disk = vitals.disks[place].status;
    if (!vitals.places[place]) continue;
    if (std::exchange(logged_[place], disk.state) == disk.state) continue;
    const bool ok = disk.state == State::kOk;
    scheduler_.log(ok ? LogLevel::kInfo : LogLevel::kWarning, "disk {} ({}) is {}{}{}", place,
                   disk.address, name_of(disk.state), ok ? "" : ": ", disk.detail);
  }
}

void HealthLog::log_overdue(const Vitals& vitals) {
  const Timers& timers = vitals.timers;
  const Time now = scheduler_.now();
  const Duration age = now - *vitals.renewed;
  if (age < timers.slow_renew() + kLate || age >= timers.expiry || now < warned_ + kWarnEvery)
    return;
  warned_ = now;
  scheduler_.log(LogLevel::kWarning, "renewal overdue by {:.1f} s, with {:.1f} s left to expiry{}",
                 to_seconds(age - timers.renew), to_seconds(timers.expiry - age),
                 conditions_of(vitals));
}

Duration HealthLog::renewed(const Renewal& renewal, const Vitals& vitals) {
  warned_ = kLongAgo;
  // It is not blamed for the one before.
  const Time due = std::max(renewal.due, std::exchange(acknowledged_, renewal.acknowledged));
  const Duration late = renewal.acknowledged - due;
  if (late < kLate) return late;
  const Timers& timers = vitals.timers;
  scheduler_.log(LogLevel::kWarning,
                 "renewal {} was {:.1f} s late, with {:.1f} s to spare: it waited {:.1f} s to be "
                 "sent, and {:.1f} s for disks {}",
                 renewal.number, to_seconds(late),
                 to_seconds(timers.expiry - timers.renew - (renewal.acknowledged - renewal.due)),
                 to_seconds(renewal.sent - due), to_seconds(renewal.acknowledged - renewal.sent),
                 fmt::join(places_in(renewal.disks), " and "));
  return late;
}

}  // namespace tenure::monitor
