#pragma once

#include <functional>

#include "protocol/api.h"
#include "sim/world/connection.h"

namespace tenure::sim {

// Writes to a lease's image as a guest does, with no thought for the lease's expiry.
class ImageWriter {
 public:
  ImageWriter(Context& context, Process& process, HostNumber host, Array& array, ImageTag tag,
              Duration every);
  ImageWriter(const ImageWriter&) = delete;

  // Waits for the writes in flight, and aborts them if one has failed or patience runs out.
  void finish(std::function<void(ImageWrites)> done);
  // Forgets the failures so far. Any `resent` runs in the place of each later one.
  void watch(Step resent);
  // Stops at once, as when its process dies.
  void abort();
  void sever(DiskNumber disk, Duration delay);

 private:
  void write();
  void conclude();
  Duration session_life();

  Context& context_;
  Process& process_;
  const HostNumber host_;
  const Array& array_;
  const ImageTag tag_;
  const Duration every_;
  Connection connection_;
  bool writing_ = true;
  uint32_t in_flight_ = 0;
  std::function<void(ImageWrites)> finished_;
  bool failed_ = false;
  bool watched_ = false;
  Step resent_;
};

}  // namespace tenure::sim
