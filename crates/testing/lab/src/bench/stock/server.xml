<Server port="-1">
  <Service name="Catalina">
    <Connector port="8080" acceptCount="1024" maxKeepAliveRequests="-1"/>
    <Engine name="Catalina" defaultHost="localhost">
      <Host name="localhost" appBase="webapps"/>
    </Engine>
  </Service>
</Server>
