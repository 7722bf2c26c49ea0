#include "ha/daemon_client.h"

namespace tenure::ha {

// The daemon gives this program's rescues back if it hangs.
Task<> DaemonClient::keep_attending() {
  for (;;) {
    std::ignore = co_await client_.ask<void>(&AsyncClient::attend_rescues);
    co_await client_.scheduler().sleep(5s);
  }
}

Task<Expected<Estates>> DaemonClient::watch_estates(uint64_t seen) {
  return client_.ask<Estates>(&AsyncClient::watch_estates, seen);
}

Task<Expected<LostList>> DaemonClient::lost(LostQuery query) {
  return client_.ask<LostList>(&AsyncClient::lost, std::move(query));
}

// To name a lease keeps the daemon from reading them all.
Task<Expected<Status>> DaemonClient::status() {
  return client_.ask<Status>(&AsyncClient::status, std::vector<std::string>{"tenure: ha"});
}

Task<Expected<Status>> DaemonClient::own_status() {
  return client_.ask<Status>(&AsyncClient::who_holds, std::vector<std::string>());
}

Task<Expected<std::vector<LostLease>>> DaemonClient::guests_here() {
  return client_.ask<std::vector<LostLease>>(&AsyncClient::guests_here);
}

Task<Expected<uint64_t>> DaemonClient::rescue(LostLease lease, Duration wait) {
  return client_.ask<uint64_t>(&AsyncClient::rescue, std::move(lease), wait);
}

Task<Expected<Definition>> DaemonClient::definition(std::string lease, uint64_t generation) {
  return client_.ask<Definition>(&AsyncClient::definition, std::move(lease), generation);
}

Task<Expected<>> DaemonClient::settle(std::string lease, uint64_t generation, Success start) {
  return client_.ask<void>(&AsyncClient::settle_as_of, std::move(lease), generation,
                           start.at.time_since_epoch(), start.was_held);
}

Task<Expected<>> DaemonClient::give_back(std::string lease, uint64_t generation, std::string why) {
  return client_.ask<void>(&AsyncClient::give_back_as_failed, std::move(lease), generation,
                           std::move(why));
}

Task<Expected<std::vector<OpenRescue>>> DaemonClient::open_rescues() {
  return client_.ask<std::vector<OpenRescue>>(&AsyncClient::open_rescues);
}

Task<Expected<>> DaemonClient::record_rescue(LostLease guest, bool runs) {
  return client_.ask<void>(&AsyncClient::record_rescue, std::move(guest), runs);
}

Task<Expected<>> DaemonClient::offer_room(HostFacts facts) {
  return client_.ask<void>(&AsyncClient::offer_room, std::move(facts));
}

}  // namespace tenure::ha
