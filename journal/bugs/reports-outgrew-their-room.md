# A full node's reports outgrew their room
Area: Commands and control

- **Showed.** With four new fields in each, the reports of a thousand replicas no longer fitted into one value of etcd's. Those left out would have counted as lost.
- **Found by** `a_full_nodes_reports_fit_*`, in `node`.
- **Cause.** Each report names every field, also those that say nothing.
- **Fix.** Fields that are `null` are left out. Every release reads those as empty.
- **Test.** The same, unchanged.
