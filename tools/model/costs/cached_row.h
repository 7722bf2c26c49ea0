#pragma once

#include "model/costs/fleet.h"

namespace tenure::model::costs {

// One host's ballot in one row, under flags and notes. It makes the requests, and a design says
// when to send them.
class CachedRow {
 public:
  CachedRow(Fleet& fleet, Host& host, int row);
  void add(const Name& name);

  Request write_flag();
  Request read_notes();
  Request read_flags();
  Request read_flags_and_notes();
  // Neighbours are read together.
  void read_groups(Groups wanted, Requests& requests);
  // Nobody waits for it.
  void send_note();
  // Refreshes the cells that it read in vain, and that no other host is about to.
  void mend();

  // Passes the groups whose notes are fresh and do not match.
  void pass_by_notes();
  bool flag_stands() const { return flags_[host_.group] == nonce_; }
  Groups own() const { return Groups().set(host_.group); }
  Groups matching() const;
  // Those that have been neither passed nor read.
  Groups open() const { return open_; }
  void reopen();

 private:
  void see_notes();
  void see_flags();
  int width() const { return fleet_.groups.size(); }

  Fleet& fleet_;
  Host& host_;
  int row_;
  uint64_t nonce_ = 0;
  uint64_t hot_ = 0;
  uint64_t hot_in_own_group_ = 0;
  Groups always_matching_;
  Groups open_;
  Groups to_mend_;
  std::vector<uint64_t> flags_;
  std::vector<uint64_t> earlier_flags_;
  std::vector<Cell::Note> notes_;
};

}  // namespace tenure::model::costs
