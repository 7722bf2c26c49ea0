#pragma once

#include "model/cache/ballots.h"

namespace tenure::model::cache {

// One incarnation and its clients, who acquire, share, offer, present and release at random.
// Destroying it is its reset.
class Host {
 public:
  // `tempt_fate` is called at the moments when a death would do most harm.
  Host(World& world, int id, std::function<void()> tempt_fate);

  int incarnation() const { return self_.incarnation; }
  // Once it is calm: whether it has had a turn at the name that all then want.
  bool has_had_its_turn() const { return has_had_its_turn_; }

 private:
  Task<> live();
  Duration rest();
  Task<> keep_losing_paths();
  Task<> take_up_pages();
  std::vector<Grant> choose();
  Task<> hold(std::vector<Grant> grants);
  Task<> offer(Grant grant);
  Task<> tidy();
  void set_state(int name, Entry::State state);

  World& world_;
  std::function<void()> tempt_fate_;
  Self self_;
  Ledger ledger_{self_};
  Trust trust_{self_};
  Finder finder_{self_, ledger_, trust_};
  Ballots ballots_{self_, ledger_, trust_, finder_};
  bool has_had_its_turn_ = false;
  Tasks paging_;
  Tasks tasks_;
};

}  // namespace tenure::model::cache
