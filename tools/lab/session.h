#pragma once

#include <filesystem>
#include <functional>

#include "lab/cluster/cluster.h"
#include "lab/out_folder.h"

namespace tenure::lab {

// What happens to a cluster between time 0 and its end.
class Driver {
 public:
  virtual ~Driver() = default;
  // Called at time 0. `finish` ends the session.
  virtual void begin(Done finish) = 0;
  // Called when the session ends, for whatever reason.
  virtual void end() = 0;
};

struct Session {
  std::filesystem::path out;
  Storage storage = Storage::kStandIn;
  Cluster::Options options;
  bool ends_at_ctrl_c = false;  // Otherwise a signal leaves the history incomplete.
  std::function<std::unique_ptr<Driver>(Bench&, Cluster&)> make_driver;
};

// Sets the limits, priority and signals of a lab with so many hosts.
void prepare_process(uint32_t hosts);

// Starts a cluster, lets the driver use it, takes it down, and writes OUT/history.jsonl. It throws
// if the history is not complete. Either way no process is left.
void run_session(const judge::Cluster& description, Session session);

}  // namespace tenure::lab
