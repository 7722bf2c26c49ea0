# A305. A change reaches an unguarded libvirtd before the definition is marked

This is a lead, of rank 2, from a sentence in [T260](../bugs/T260.md). It did not show.

[K115](../bugs/K115.md) had made the hook wait for the mark, and libvirtd holds the guest's job meanwhile. Under libvirt 9.0, with `tenured` frozen as an unguarded libvirtd started, an unplug waited until the definition was changing.
The story is `test_a_libvirtd_that_marks_no_changes_takes_none_before_the_definition_is_marked`.
