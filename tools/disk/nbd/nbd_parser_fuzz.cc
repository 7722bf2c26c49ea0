#include <algorithm>
#include <cstdlib>

#include "disk/medium/image_sector.h"
#include "disk/nbd/nbd_parser.h"

namespace tenure::disk {
namespace {

constexpr uint64_t kDiskBytes = 1 << 20;

// What the rest of the server takes for granted.
bool is_safe(const Request& request, const Export& target) {
  if (request.kind == Request::Kind::kFlush) return request.length == 0;
  const bool writes = request.kind == Request::Kind::kWrite;
  return request.error == IoError::kNone && request.length > 0 && request.offset < kDiskBytes &&
         request.offset + request.length <= kDiskBytes &&
         (request.offset | request.length) % kSectorBytes == 0 &&
         request.bytes().size() == (writes ? request.length : 0) &&
         (!writes || !target.images || decode_image_sector(request.bytes()));
}

// Zeros follow the input, so that short inputs complete their writes.
void feed(std::span<const uint8_t> input, size_t chunk) {
  std::vector<uint8_t> padded(input.begin(), input.end());
  padded.resize(input.size() + 2 * kSectorBytes);
  NbdParser parser(kDiskBytes);
  std::optional<Export> target;
  for (input = padded; !input.empty();) {
    const size_t bytes = std::min({chunk, input.size(), parser.wanted().size()});
    if (bytes == 0) std::abort();
    std::ranges::copy(input.first(bytes), parser.wanted().begin());
    input = input.subspan(bytes);
    const auto event = parser.filled(bytes);
    if (std::holds_alternative<NbdParser::HangUp>(event)) return;
    if (const auto* reply = std::get_if<NbdParser::Reply>(&event)) target = reply->chosen;
    const auto* request = std::get_if<Request>(&event);
    if (request != nullptr && !(target && is_safe(*request, *target))) std::abort();
  }
}

}  // namespace
}  // namespace tenure::disk

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) tenure::disk::feed({data + 1, size - 1}, data[0] + 1);
  return 0;
}
