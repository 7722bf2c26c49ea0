#pragma once

#include "model/cache/gather.h"

namespace tenure::model::cache {

// One host's record and pages. It copies them to each disk, one version at a time.
class Ledger {
 public:
  explicit Ledger(Self& self) : self_(self) {}

  // Starts from what the ID's last holder left.
  void inherit(const Record& last);

  const Record& record() const { return record_; }
  void put(int name, const Entry& entry);
  // Pages that are written from now on have it.
  void raise_floor(Generation floor);

  bool has_pages() const { return record_.page_versions.front() != 0; }
  // The old ones stay on the disks. No ballot may be under way.
  void drop_pages();
  // The record goes on saying that it is unpaged, until the second call.
  void write_pages();
  void say_paged();
  // Tells one spell of saying so from the next.
  int unpaged_since() const { return unpaged_since_; }

  // Returns whether the disk has acknowledged the present version on that connection.
  Task<bool> await_on(Link link);
  Task<> save();

 private:
  struct Copy {
    int session = 0;
    int version = 0;
    int whole_in = 0;  // The last session in which every page was written.
    int failures = 0;
  };

  Keys keys_in(int row) const;
  void touch();
  void compose_page(int row);
  Task<> keep_up(int disk);
  Task<> deliver(Link link, bool whole);
  void name_in_pulses();

  Self& self_;
  World& world_ = self_.world;
  Record record_;
  int unpaged_since_ = 0;
  ByRow<Page> pages_;
  ByDisk<Copy> copies_;
  Signal wanted_{world_.time.scheduler()};
  Signal delivered_{world_.time.scheduler()};
  Tasks tasks_;
};

}  // namespace tenure::model::cache
