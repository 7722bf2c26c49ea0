#pragma once

#include <CLI/App.hpp>
#include <optional>
#include <string>

#include "cli/command.h"
#include "protocol/timers.h"

namespace tenure::cli {

// --timers, or --renew and --fence.
class TimerOptions {
 public:
  void add_to(CLI::App& command) {
    auto* profile = command.add_option("--timers", profile_, "A profile of timers")
                        ->option_text("{default,fast,patient}");
    auto* renew = command
                      .add_option("--renew", renew_,
                                  "The time between renewals, with --fence in place of a profile")
                      ->option_text("SECONDS");
    auto* fence =
        command.add_option("--fence", fence_, "The time from a host's last renewal to its reset")
            ->option_text("SECONDS");
    renew->needs(fence)->excludes(profile);
    fence->needs(renew);
  }

  bool given() const { return profile_ || renew_; }

  Result<Timers> timers() const {
    if (!renew_) return Timers::profile(profile_.value_or("default"));
    return Timers::custom(parse_seconds("--renew", *renew_), parse_seconds("--fence", *fence_));
  }

 private:
  std::optional<std::string> profile_;
  std::optional<std::string> renew_;
  std::optional<std::string> fence_;
};

}  // namespace tenure::cli
