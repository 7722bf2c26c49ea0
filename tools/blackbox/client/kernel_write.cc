#include "blackbox/client/kernel_write.h"

#include <fcntl.h>
#include <liburing.h>
#include <unistd.h>

#include <stdexcept>

namespace blackbox {

void write_to_the_cache(const std::string& device, const Sector& sector) {
  const int file = open(device.c_str(), O_WRONLY);
  if (write(file, sector.data(), sector.size()) != std::ssize(sector)) {
    throw std::runtime_error("cannot write to " + device);
  }
}

void write_through_a_ring(const std::string& device, const Sector& sector) {
  alignas(4096) static Sector buffer;
  static io_uring ring;
  buffer = sector;
  const int file = open(device.c_str(), O_WRONLY | O_DIRECT);
  if (file < 0 || io_uring_queue_init(1, &ring, 0) != 0) {
    throw std::runtime_error("cannot make a ring for " + device);
  }
  io_uring_prep_write(io_uring_get_sqe(&ring), file, buffer.data(), buffer.size(), 0);
  if (io_uring_submit(&ring) != 1) throw std::runtime_error("cannot submit to " + device);
}

}  // namespace blackbox
