#include "platform/open_disk.h"

#include "platform/nbd_address.h"
#include "platform/nbd_disk.h"

namespace tenure {

Result<std::unique_ptr<Disk>> open_disk(EventLoop& loop, const std::string& address) {
  auto uris = resolve_nbd_uri(loop.io(), address);
  if (!uris) return failure("{}", uris.error());
  return std::make_unique<NbdDisk>(loop, address, std::move(*uris));
}

}  // namespace tenure
