# Starts a new database in the working folder, for its owner.
set -e
PATH=$(echo /usr/lib/postgresql/*/bin):$PATH
initdb --auth trust --no-sync data
echo host all all all trust >>data/pg_hba.conf
exec postgres -D data -h 0.0.0.0 -k '' -N 1000
