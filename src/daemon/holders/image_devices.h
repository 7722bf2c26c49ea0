#pragma once

// The block devices through which a holder can write to the images that it has named.
//
// The last to close a device writes its cache back. So an open count of 0 proves that no write is
// left: see open_count.h.
//
// These calls block, and throw as procfs::text_of does.

#include <sys/types.h>

#include <optional>
#include <set>
#include <vector>

#include "daemon/holders/ledger.h"
#include "images/location.h"

namespace tenure {

class ImageDevices {
 public:
  // Unset if there are no images, or one has been removed: it may be back under another number.
  // `opened` are the devices that the holder is known to have opened for writing.
  static std::optional<ImageDevices> of(const std::vector<BlockDevice>& images,
                                        const std::set<dev_t>& opened = {});
  static std::set<dev_t> opened_in(const ledger::Entries& ledger);
  // Whether its count leaves out some of its openers: those of a multipath map's paths, or of the
  // whole device that a partition's map lies on.
  static bool has_other_ways(dev_t device);

  const std::set<dev_t>& all() const { return all_; }
  // Whether all of the holder's writes pass through the images' own devices, which have counts.
  bool are_counted() const { return counted_; }
  // False unless they are counted.
  bool are_closed() const;

 private:
  std::vector<BlockDevice> images_;
  std::set<dev_t> all_;
  bool counted_ = true;
};

}  // namespace tenure
