#pragma once

#include "disk/medium/group_commit.h"
#include "disk/medium/records.h"
#include "disk/medium/store.h"
#include "disk/pipeline/job.h"

namespace tenure::disk {

// Where requests take effect: lock space in the store, and image space in the records.
struct Medium {
  Store& store;
  GroupCommit& commit;
  Records& records;

  void serve_next_piece(Job& job) const;
};

}  // namespace tenure::disk
