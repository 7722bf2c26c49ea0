#pragma once

#include <map>

#include "daemon/turns.h"
#include "daemon/wards/ward.h"
#include "wire/messages.h"

namespace tenure {

// Every process that has leases through a proxy, and every account.
class Wards {
 public:
  Wards(EventLoop& loop, Host& host, Turns& turns, Peers& peers)
      : loop_(loop), host_(host), turns_(turns), peers_(peers) {}

  // `asker` sent the request, and `token` is from its hello. `reply` may run at once. A change
  // is dropped if, by its turn, nobody `awaits` it.
  void serve(const Peer& asker, uint64_t token, wire::ForProcess request,
             const std::function<bool()>& awaits,
             const std::function<void(const wire::Reply&)>& reply);
  // Adopts the last daemon's wards.
  Result<> restore();
  // The host has expired.
  void stop_all();

 private:
  Result<Ward*> admit(const Peer& asker, const wire::ForProcess& request);
  Ward& add(std::unique_ptr<Peer> peer);
  Ward& account(const std::string& name);
  std::vector<Holding> accounts_in_use() const;
  void sweep(pid_t pid);

  EventLoop& loop_;
  Host& host_;
  Turns& turns_;
  Peers& peers_;
  IoThreads threads_{loop_.io(), {.threads = 8, .later = 4}};
  // A number can be reused while its last process's leases are still being released.
  std::multimap<pid_t, Ward> wards_;
  std::map<std::string, Ward> accounts_;
  Reservations reservations_{loop_, host_};
};

}  // namespace tenure
