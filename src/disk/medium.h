#pragma once

#include "disk/group_commit.h"
#include "disk/job.h"
#include "disk/records.h"
#include "disk/store.h"

namespace tenure::disk {

// Where requests take effect: lock space in the store, and image space in the records.
struct Medium {
  Store& store;
  GroupCommit& commit;
  Records& records;

  void serve_next_piece(Job& job) const;
};

}  // namespace tenure::disk
