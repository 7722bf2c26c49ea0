#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "protocol/io/fault.h"
#include "protocol/layout/layout.h"

namespace tenure {

// The writes to one disk that have failed, and have not worked since.
//
// They are kept by sector, because a full thin pool or a damaged stretch takes pulses and probes,
// and fails the rest. All probes count as writes to the same sectors.
class FailedWrites {
 public:
  void note_failure(Range range, std::string error, Time sent);
  // Not every write is tried again, so this also forgets those last sent before `since`.
  void note_success(Range range, Time since);
  std::optional<Fault> fault() const;

 private:
  struct Failure {
    Range range;
    std::string error;
    Time when;
    bool others_work = false;  // Some write has succeeded since.
    bool repeated = false;     // It has failed again after that.
  };

  std::vector<Failure> failures_;
};

}  // namespace tenure
