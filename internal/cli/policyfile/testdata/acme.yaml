tenant: acme
networks:
  - name: db
    cidr: 10.0.1.0/24
  - name: web
    cidr: 10.0.0.0/24
ports:
  - name: web-1
    network: web
    host: host-0000
    mac: "02:00:00:00:00:0a"
    groups: [frontend]
  - name: db-1
    network: db
    host: host-0001
    ip: 10.0.1.5
    disabled: false
rules:
  - name: allow-postgres
    network: db
    direction: ingress
    priority: 1000
    action: allow
    remote_cidr: 10.0.0.0/24
    protocol: tcp
    port_min: 5432
    port_max: 5432
peerings:
  - a: acme/web
    b: acme/db
