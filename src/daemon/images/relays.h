#pragma once

#include <string>

#include "protocol/node.h"

namespace tenure {

// A presenter wins the offers of a bundle one by one. If it is cut short, the companions that it
// has won are *relayed*: this host offers them again, for as long as the bundle's first lease is on
// offer. To release one would tell the next presenter that somebody had written to the image.
class Relays {
 public:
  struct Origin {
    std::string first;
    Generation generation = 0;
    Tie tie = 0;
    uint32_t user = 0;
  };

  Relays(Scheduler& scheduler, Node& node, Notebook& notebook)
      : scheduler_(scheduler), node_(node), notebook_(notebook) {}

  // Call it as the companion is won, and then one of the next two.
  void note(const std::string& lease, Generation won, const Origin& origin);
  void forget(const std::string& lease, Generation won);
  void relay(const std::string& lease, Generation won, const Origin& origin);

  // For a giver that has closed its offers. `done` runs once no host relays any of those
  // companions. A host that does not answer relays them until its verdict.
  void await_end(std::vector<std::string> leases, Tie tie, std::function<void()> done);

  // Relays what the last daemon had noted, and returns the grants and offers that it has taken up.
  std::vector<Kept> resume();

 private:
  Task<> keep_open(std::string lease, Generation won, Origin origin);
  Task<> watch(std::vector<std::string> leases, Tie tie, std::function<void()> done);
  Task<ClusterStatus> look_at(std::vector<std::string> leases);

  Scheduler& scheduler_;
  Node& node_;
  Notebook& notebook_;
  Tasks tasks_;
};

}  // namespace tenure
