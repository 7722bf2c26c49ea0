#pragma once

#include "ha/awaited_client.h"
#include "ha/machine.h"

namespace tenure::ha {

// The real daemon, through libtenure.
class DaemonClient final : public LocalDaemon {
 public:
  explicit DaemonClient(AwaitedClient& client) : client_(client) { tasks_.spawn(keep_attending()); }

  Task<Expected<Estates>> watch_estates(uint64_t seen) override;
  Task<Expected<LostList>> lost(LostQuery query) override;
  Task<Expected<Status>> status() override;
  Task<Expected<Status>> own_status() override;
  Task<Expected<std::vector<LostLease>>> guests_here() override;
  Task<Expected<uint64_t>> rescue(LostLease lease, Duration wait) override;
  Task<Expected<Definition>> definition(std::string lease, uint64_t generation) override;
  Task<Expected<>> settle(std::string lease, uint64_t generation, Success start) override;
  Task<Expected<>> give_back(std::string lease, uint64_t generation, std::string why) override;
  Task<Expected<std::vector<OpenRescue>>> open_rescues() override;
  Task<Expected<>> record_rescue(LostLease guest, bool runs) override;
  Task<Expected<>> offer_room(HostFacts facts) override;

 private:
  Task<> keep_attending();

  AwaitedClient& client_;
  Tasks tasks_;
};

}  // namespace tenure::ha
