#pragma once

#include "config/config.h"
#include "ha/machine.h"
#include "platform/event_loop.h"

namespace tenure::ha {

// Starts guests on this machine, with virsh or the configured command. Nothing from the disks is
// ever an argument: names go in the environment, and the definition on standard input.
class Starter final : public Hypervisor {
 public:
  // `socket` is the daemon's.
  Starter(EventLoop& loop, HaConfig config, std::string socket);

  // Fails if it could start no guest at all, or the command is no program.
  Result<> check() const;

  bool can_start(const std::string& kind) const override;
  uint64_t room(uint64_t promised, uint64_t unclaimed) const override;
  uint64_t limit(uint64_t promised) const override;
  uint64_t most() const override;
  Task<Result<>> start(std::string lease, uint64_t generation, Definition definition,
                       bool is_at_home) override;
  bool holds(const GuestFacts& guest, uint64_t generation) const override;

 private:
  const std::vector<std::string>& command_for(const std::string& kind) const;

  EventLoop& loop_;
  const HaConfig config_;
  const std::string socket_;
  std::vector<std::string> virsh_;  // Empty if it is not installed.
  mutable bool is_libvirt_blocked_ = false;
  mutable Time next_look_ = kLongAgo;
};

}  // namespace tenure::ha
