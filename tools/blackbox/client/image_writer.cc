#include "blackbox/client/image_writer.h"

#include <algorithm>
#include <utility>

namespace blackbox {

ImageWriter::ImageWriter(std::string uri, const std::string& lease, uint64_t generation,
                         std::chrono::milliseconds patience)
    : uri_(std::move(uri)), patience_(patience) {
  std::string tag = "TENUREIM";
  for (int shift = 56; shift >= 0; shift -= 8) tag += static_cast<char>(generation >> shift);
  tag += static_cast<char>(lease.size());
  tag += lease;
  std::ranges::copy(tag, sector_.begin());
}

template <typename Done>
bool ImageWriter::poll_until(Done done) {
  const auto deadline = std::chrono::steady_clock::now() + patience_;
  while (!done()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    if (nbd_poll(connection_.get(), 50) < 0) return false;
  }
  return true;
}

bool ImageWriter::connect() {
  connection_.reset(nbd_create());
  const bool ready = nbd_aio_connect_uri(connection_.get(), uri_.c_str()) == 0 &&
                     poll_until([&] { return nbd_aio_is_ready(connection_.get()) == 1; });
  if (!ready) connection_.reset();
  return ready;
}

int64_t ImageWriter::send() {
  if (!connection_ && !connect()) return -1;
  ++sent_;
  return nbd_aio_pwrite(connection_.get(), sector_.data(), sector_.size(), 0, {}, 0);
}

void ImageWriter::write() {
  const int64_t cookie = send();
  int result = 0;
  if (cookie > 0) {
    poll_until([&] {
      result = nbd_aio_command_completed(connection_.get(), static_cast<uint64_t>(cookie));
      return result != 0;
    });
  }
  if (result == 1) {
    ++acknowledged_;
  } else {
    connection_.reset();
  }
}

}  // namespace blackbox
