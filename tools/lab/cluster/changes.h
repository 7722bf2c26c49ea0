#pragma once

#include <deque>

#include "lab/cluster/host.h"

namespace tenure::lab {

// Plays the events that change the cluster's disks or its level, as one operator would: each begins
// once the one before has ended, and is given again on the next host if it fails.
class Changes {
 public:
  Changes(Bench& bench, const judge::Cluster& cluster, Arrays& arrays,
          std::function<Host*(judge::HostNumber)> host)
      : bench_(bench), cluster_(cluster), arrays_(arrays), host_(std::move(host)) {}

  void add(const judge::Event& event, Done done);
  void stop() { stopped_ = true; }

 private:
  struct Change {
    const judge::Event* event;
    judge::DiskNumber disk;  // For a replacement.
    Done done;
  };

  void begin();
  void attempt(judge::HostNumber first);
  std::vector<std::string> command() const;
  void end(bool succeeded);

  Bench& bench_;
  const judge::Cluster& cluster_;
  Arrays& arrays_;
  std::function<Host*(judge::HostNumber)> host_;
  std::deque<Change> changes_;
  Duration began_{};
  bool stopped_ = false;
};

}  // namespace tenure::lab
