#pragma once

#include <memory>
#include <memory_resource>
#include <string_view>
#include <unordered_map>

namespace tenure {

// A map from names that allocates in bulk. It cannot erase one: sweep() builds it anew.
template <typename Value>
class NameTable {
 public:
  using Map = std::pmr::unordered_map<std::string_view, Value>;

  const Map& all() const { return store_->map; }
  void reserve(size_t more) {
    Map& map = store_->map;
    if (map.size() + more > map.bucket_count()) map.reserve(2 * map.size() + more);
  }

  Value* find(std::string_view name) {
    const auto found = store_->map.find(name);
    return found != store_->map.end() ? &found->second : nullptr;
  }
  // Each call takes room for the name, even if the table has it.
  Value& get(std::string_view name) {
    ++names_kept_;
    auto* const copy = static_cast<char*>(store_->memory.allocate(name.size(), 1));
    return store_->map[{copy, name.copy(copy, name.size())}];
  }
  size_t names_kept() const { return names_kept_; }

  void clear() { *this = {}; }
  template <typename Keep>
  void sweep(Keep keep) {
    NameTable swept;
    for (const auto& [name, value] : all()) {
      if (keep(value)) swept.get(name) = value;
    }
    *this = std::move(swept);
  }

 private:
  struct Store {
    std::pmr::monotonic_buffer_resource memory;
    Map map{&memory};
  };

  std::unique_ptr<Store> store_ = std::make_unique<Store>();
  size_t names_kept_ = 0;
};

}  // namespace tenure
