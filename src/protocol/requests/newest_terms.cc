#include "protocol/requests/newest_terms.h"

#include "protocol/layout/layout.h"

namespace tenure {

void NewestTerms::keep_in(Notebook& notebook) {
  notebook_ = &notebook;
  for (auto [lease, note] : notebook.inherited(kind_)) {
    Point point;
    note.get(point);
    raise(lease, point);
  }
}

NewestTerms::Point NewestTerms::of(const std::string& lease) const {
  const auto found = points_.find(lease);
  return found != points_.end() ? found->second : Point();
}

void NewestTerms::raise(const std::string& lease, Point point) {
  if (point <= of(lease)) return;
  if (points_.insert_or_assign(lease, point).second) oldest_first_.push_back(lease);
  if (notebook_ != nullptr) notebook_->put(kind_, lease, point);
  if (oldest_first_.size() <= kMaxLeasesPerHost) return;
  if (notebook_ != nullptr) notebook_->erase(kind_, oldest_first_.front());
  points_.erase(oldest_first_.front());
  oldest_first_.pop_front();
}

}  // namespace tenure
