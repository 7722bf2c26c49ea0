#pragma once

#include <string>
#include <vector>

#include "images/storage.h"
#include "tenure/types.h"

namespace tenure {

// A client's question about leases, some of which stand for images. Such a one is answered with the
// first lease that would keep its taker out, and if it can be with one that has a user.
class ImageQuestion {
 public:
  // `lease` is the node's name for it, or empty if only the image is meant.
  void add(std::string name, const std::string& lease, const Storage& storage);

  // Those to ask the node about. Each is listed once.
  const std::vector<std::string>& leases() const { return leases_; }
  // Takes the status of those, and gives that of the names that were added.
  Status answer(Status status) const;

 private:
  struct Subject {
    std::string name;
    std::vector<size_t> rivals;   // Any user of these is in the way. They are places in `leases_`.
    std::vector<size_t> wholes;   // Only one that holds these alone is.
    std::vector<size_t> aliases;  // Among the rivals.
  };

  size_t place_of(const std::string& lease);

  std::vector<Subject> subjects_;
  std::vector<std::string> leases_;
  std::map<std::string, size_t> places_;
};

// For a location that has an error.
std::string explain_unseen(const Location& location);

}  // namespace tenure
